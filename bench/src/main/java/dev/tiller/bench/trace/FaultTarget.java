package dev.tiller.bench.trace;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** The target of a fault, as it is written in a trace. */
public record FaultTarget(@JsonValue String text) {
  public static final FaultTarget LEADER = new FaultTarget("leader");
  public static final FaultTarget FOLLOWER = new FaultTarget("follower");
  public static final FaultTarget SERVERS = new FaultTarget("servers");

  /** The type of the target. */
  public enum Scope {
    SERVER,
    /** Every server at once. */
    SERVERS,
    WORKERS,
    JOB
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public FaultTarget {
    checkArgument(
        text.matches("leader|follower|servers|server:[1-9][0-9]?|workers:.+|job:.+"),
        "target=%s is not leader, follower, servers, server:ID, workers:PREFIX or job:ID",
        text);
  }

  public Scope getScope() {
    if (text.equals("servers")) {
      return Scope.SERVERS;
    }
    if (text.startsWith("workers:")) {
      return Scope.WORKERS;
    }
    return text.startsWith("job:") ? Scope.JOB : Scope.SERVER;
  }

  /** Returns the text after the colon. */
  public String getArgument() {
    return text.substring(text.indexOf(':') + 1);
  }

  @Override
  public String toString() {
    return text;
  }
}
