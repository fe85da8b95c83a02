package dev.tiller.cli.support;

/** Ends a command with a message for the user and without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
