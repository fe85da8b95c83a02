package dev.tiller.cli.nomad.syntax;

/** An error that makes a whole file unreadable. */
public final class SourceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int line;

  public SourceException(int line, String message) {
    super(message);
    this.line = line;
  }

  public int getLine() {
    return line;
  }
}
