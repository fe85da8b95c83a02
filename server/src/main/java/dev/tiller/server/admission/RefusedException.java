package dev.tiller.server.admission;

import dev.tiller.core.model.CommandResult;

/**
 * A request was refused, because the server is overloaded or cannot prove that it is up to date.
 */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final CommandResult.Code code;

  public RefusedException(CommandResult result) {
    super(result.getMessage(), null, false, false);
    this.code =
        result.getCode() == CommandResult.Code.OVERLOADED
            ? CommandResult.Code.OVERLOADED
            : CommandResult.Code.UNAVAILABLE;
  }

  /** Returns OVERLOADED or UNAVAILABLE. */
  public CommandResult.Code getCode() {
    return code;
  }
}
