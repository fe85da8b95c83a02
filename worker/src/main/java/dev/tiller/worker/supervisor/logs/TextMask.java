package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces {@code values} in a short text. Any 8 consecutive bytes of a value count as the value,
 * since programs print single lines or prefixes. journal/task-text.md has the alternatives.
 */
public record TextMask(List<String> values) {
  /** A text that is to be truncated needs this many bytes beyond the cut, if it has them. */
  public static final int MARGIN_BYTES = Long.BYTES - 1;

  private static final String PLACEHOLDER = "<redacted>";

  /** The quoting of runc's messages, which is that of Go. */
  private static final Escaper ESCAPER = createEscaper();

  public TextMask withValues(List<String> more) {
    return new TextMask(ImmutableList.<String>builder().addAll(values).addAll(more).build());
  }

  public String maskText(String text) {
    return maskHead(text.getBytes(UTF_8), Integer.MAX_VALUE);
  }

  /** Returns the first {@code maxBytes} of {@code text}, masked and stripped. */
  public String maskHead(byte[] text, int maxBytes) {
    return maskRange(text, 0, Math.min(text.length, maxBytes));
  }

  /** Returns the last {@code maxBytes} of {@code text}, masked and stripped. */
  String maskTail(byte[] text, int maxBytes) {
    return maskRange(text, Math.max(0, text.length - maxBytes), text.length);
  }

  private String maskRange(byte[] text, int startIndex, int endIndex) {
    int offset = Math.max(0, startIndex - MARGIN_BYTES);
    int length = Math.min(text.length, endIndex + MARGIN_BYTES) - offset;
    BitSet masked = findMaskedBytes(new String(text, offset, length, ISO_8859_1));
    var result = new ByteArrayOutputStream();
    for (int index = startIndex; index < endIndex; index++) {
      if (!masked.get(index - offset)) {
        result.write(text[index]);
      } else if (index == startIndex || !masked.get(index - offset - 1)) {
        result.writeBytes(PLACEHOLDER.getBytes(UTF_8));
      }
    }
    return result.toString(UTF_8).strip();
  }

  /** Each character of {@code text} is one byte. The cost is linear in the values' lengths. */
  private BitSet findMaskedBytes(String text) {
    var masked = new BitSet();
    long[] windows = listWindows(text);
    LongSet unmatchedWindows = new LongOpenHashSet(windows);
    for (String value : values) {
      for (String form : listForms(value)) {
        String bytes = new String(form.getBytes(UTF_8), ISO_8859_1);
        for (long window : listWindows(bytes)) {
          unmatchedWindows.remove(window);
        }
        if (!bytes.isEmpty() && bytes.length() < Long.BYTES) {
          for (int index = text.indexOf(bytes);
              index >= 0;
              index = text.indexOf(bytes, index + 1)) {
            masked.set(index, index + bytes.length());
          }
        }
      }
    }
    for (int index = 0; index < windows.length; index++) {
      if (!unmatchedWindows.contains(windows[index])) {
        masked.set(index, index + Long.BYTES);
      }
    }
    return masked;
  }

  /** Returns the 8 bytes that begin at each index of {@code bytes}. */
  private static long[] listWindows(String bytes) {
    long[] windows = new long[Math.max(0, bytes.length() - MARGIN_BYTES)];
    long window = 0;
    for (int index = 0; index < bytes.length(); index++) {
      window = window << Byte.SIZE | bytes.charAt(index);
      if (index >= MARGIN_BYTES) {
        windows[index - MARGIN_BYTES] = window;
      }
    }
    return windows;
  }

  /** A shell collapses the white space of an unquoted variable, and runc may quote twice. */
  private static Set<String> listForms(String value) {
    String stripped = value.strip();
    String quoted = ESCAPER.escape(stripped);
    return ImmutableSet.of(
        stripped,
        CharMatcher.whitespace().collapseFrom(stripped, ' '),
        quoted,
        ESCAPER.escape(quoted));
  }

  private static Escaper createEscaper() {
    Escapers.Builder builder = Escapers.builder();
    for (char control = 0; control < ' '; control++) {
      int index = "\007\b\f\n\r\t\013".indexOf(control);
      builder.addEscape(
          control, index < 0 ? "\\x%02x".formatted((int) control) : "\\" + "abfnrtv".charAt(index));
    }
    return builder.addEscape('"', "\\\"").addEscape('\\', "\\\\").build();
  }
}
