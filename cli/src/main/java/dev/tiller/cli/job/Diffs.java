package dev.tiller.cli.job;

import dev.tiller.cli.support.Formats;
import dev.tiller.client.model.FieldChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text form of the differences between two versions of a job. */
public final class Diffs {
  private Diffs() {}

  public static String renderDiff(List<FieldChange> changes) {
    return changes.stream()
        .flatMap(change -> renderChange(change).stream())
        .map(line -> "  " + Formats.escapeControlCharacters(line) + "\n")
        .collect(Collectors.joining());
  }

  private static List<String> renderChange(FieldChange change) {
    String oldValue = change.oldValue();
    String newValue = change.newValue();
    String header = (oldValue == null ? "+ " : newValue == null ? "- " : "~ ") + change.field();
    List<String> oldLines = splitLines(oldValue);
    List<String> newLines = splitLines(newValue);
    if (oldLines.size() > 1 || newLines.size() > 1) {
      return renderChangedLines(header, oldLines, newLines);
    }
    String values =
        oldValue == null ? newValue : newValue == null ? oldValue : oldValue + " -> " + newValue;
    return List.of(header + ": " + values);
  }

  /** Omits the lines that both values start and end with. */
  private static List<String> renderChangedLines(
      String header, List<String> oldLines, List<String> newLines) {
    int startIndex = countCommonLines(oldLines, newLines);
    List<String> removed = oldLines.subList(startIndex, oldLines.size());
    List<String> added = newLines.subList(startIndex, newLines.size());
    int suffixCount = countCommonLines(removed.reversed(), added.reversed());
    List<String> lines = new ArrayList<>();
    lines.add("%s, from line %d:".formatted(header, startIndex + 1));
    removed.subList(0, removed.size() - suffixCount).forEach(line -> lines.add("    - " + line));
    added.subList(0, added.size() - suffixCount).forEach(line -> lines.add("    + " + line));
    return lines;
  }

  private static int countCommonLines(List<String> left, List<String> right) {
    int count = 0;
    while (count < Math.min(left.size(), right.size())
        && left.get(count).equals(right.get(count))) {
      count++;
    }
    return count;
  }

  private static List<String> splitLines(@Nullable String value) {
    return value == null ? List.of() : List.of(value.split("\n", -1));
  }
}
