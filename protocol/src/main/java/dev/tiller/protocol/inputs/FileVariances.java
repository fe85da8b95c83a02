package dev.tiller.protocol.inputs;

import dev.tiller.protocol.wire.FileVariance;

/** Finds the task ids in a rendered file, and compares files without them. */
public final class FileVariances {
  /** No template or secret has this character. */
  private static final char MARK = '\0';

  private FileVariances() {}

  /** Returns the start of the keys under which the lists of the file {@code path} have digests. */
  public static String getListKeyPrefix(String path) {
    return path + MARK;
  }

  public static String markTaskId(long taskId) {
    return MARK + Long.toString(taskId) + MARK;
  }

  /**
   * Returns {@code text} without the marks of {@link #markTaskId}, and adds their offsets to {@code
   * variance}.
   */
  public static String removeMarks(String text, FileVariance.Builder variance) {
    var content = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      if (variance.getTaskIdOffsetsCount() % 2 == 0 && text.startsWith("\0\0", index)) {
        // A placeholder of EnvFile, which the worker replaces.
        int endIndex = text.indexOf(MARK, index + 2);
        content.append(text, index, endIndex + 1);
        index = endIndex;
      } else if (text.charAt(index) == MARK) {
        variance.addTaskIdOffsets(content.length());
      } else {
        content.append(text.charAt(index));
      }
    }
    return content.toString();
  }

  /** {@code variance} is that of {@code content}. */
  public static boolean equalsExceptTaskIds(String content, FileVariance variance, String other) {
    int offset = 0;
    int otherOffset = 0;
    for (int index = 0; index + 1 < variance.getTaskIdOffsetsCount(); index += 2) {
      int literalLength = variance.getTaskIdOffsets(index) - offset;
      if (!content.regionMatches(offset, other, otherOffset, literalLength)) {
        return false;
      }
      offset = variance.getTaskIdOffsets(index + 1);
      otherOffset += literalLength;
      // The digits that follow the id in `content` belong to the next literal.
      int idLength = countDigits(other, otherOffset) - countDigits(content, offset);
      if (idLength <= 0) {
        return false;
      }
      otherOffset += idLength;
    }
    return content.substring(offset).equals(other.substring(otherOffset));
  }

  /** Counts at most 64, so that a file of digits takes linear time. */
  private static int countDigits(String text, int offset) {
    int count = 0;
    while (count < 64
        && offset + count < text.length()
        && Character.isDigit(text.charAt(offset + count))) {
      count++;
    }
    return count;
  }
}
