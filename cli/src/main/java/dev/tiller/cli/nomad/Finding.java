package dev.tiller.cli.nomad;

/** A difference between a Nomad job and its conversion, at a line of the Nomad file. */
public record Finding(int line, Kind kind, String message) {
  /** How much of a construct the conversion has. */
  public enum Kind {
    /** The construct is expressed in another way, or has no effect on the tasks. */
    NOTE,
    /** The converted job lacks the construct, and may not work without an edit. */
    UNSUPPORTED
  }

  public String format(String fileName) {
    return "%s:%d: %s: %s"
        .formatted(fileName, line, kind == Kind.NOTE ? "note" : "not imported", message);
  }
}
