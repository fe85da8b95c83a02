package dev.tiller.cli.support;

/** A command failed for a reason that its message explains to the user. */
public final class CommandException extends RuntimeException {
  final int exitCode;

  public CommandException(String message) {
    this(message, ExitCodes.FAILURE);
  }

  public CommandException(String message, int exitCode) {
    super(message);
    this.exitCode = exitCode;
  }
}
