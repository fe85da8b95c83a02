package dev.tiller.core.state;

import com.google.errorprone.annotations.FormatMethod;

/** A transaction would break an invariant of the primary records. */
public final class InvariantViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  @FormatMethod
  public InvariantViolationException(String format, Object... arguments) {
    super(format.formatted(arguments));
  }
}
