package dev.tiller.cli.support;

/** The exit statuses of {@code tiller}. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int USAGE = 2;

  /** A write may or may not take effect. */
  public static final int OUTCOME_UNKNOWN = 3;

  /** A job is saved, but some of its tasks fit on no worker. */
  public static final int BLOCKED = 4;

  /** A dry run has found changes, all of which would be accepted. */
  public static final int CHANGES = 5;

  /** An import has written jobs that lack a construct of their source. */
  public static final int INCOMPLETE = 6;

  /** The reader of standard output has exited. A shell gives SIGPIPE this status. */
  public static final int BROKEN_PIPE = 141;

  private ExitCodes() {}
}
