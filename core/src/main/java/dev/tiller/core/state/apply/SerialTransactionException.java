package dev.tiller.core.state.apply;

/**
 * A read or a transaction leaves the partition of a {@link StateFork}, so it needs a whole state.
 */
public final class SerialTransactionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SerialTransactionException() {
    // Callers catch it to repeat a step serially, so a stack trace would be wasted.
    super("the step depends on records outside its partition", null, false, false);
  }
}
