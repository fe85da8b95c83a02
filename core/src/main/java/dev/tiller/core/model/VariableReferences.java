package dev.tiller.core.model;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;

/**
 * The syntax of references in commands and variables: {@code ${NAME}}, and {@code $${NAME}} for
 * that text itself. Only a value with {@code has_references} is expanded, so those of secrets,
 * dispatches and earlier releases are literal.
 */
public final class VariableReferences {
  /** The names that a shell can export, and to which a reference can refer. */
  public static final Pattern SHELL_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  /** The names that a job can set. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_.-]{0,127}");

  /** Group 1 is the escape, or empty. Group 2 is the name. */
  public static final Pattern REFERENCE = Pattern.compile("(\\$?)\\$\\{(" + SHELL_NAME + ")}");

  private VariableReferences() {}

  /** Returns the stored form of a variable whose value is as the job file has it. */
  public static Variable parseVariable(Variable written) {
    // A message that is asked for its string keeps that instead of the bytes.
    ByteString bytes = written.getValueBytes();
    for (int index = 1; index < bytes.size(); index++) {
      if (bytes.byteAt(index) == '{' && bytes.byteAt(index - 1) == '$') {
        String value = bytes.toStringUtf8();
        return REFERENCE.matcher(value).results().anyMatch(match -> match.group(1).isEmpty())
            ? written.toBuilder().setHasReferences(true).build()
            : written.toBuilder().setValue(REFERENCE.matcher(value).replaceAll("\\${$2}")).build();
      }
    }
    return written;
  }

  /** The inverse of {@link #parseVariable}. */
  public static String formatValue(Variable stored) {
    return stored.getHasReferences()
        ? stored.getValue()
        : REFERENCE.matcher(stored.getValue()).replaceAll("\\$$0");
  }
}
