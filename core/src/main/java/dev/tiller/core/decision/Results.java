package dev.tiller.core.decision;

import com.google.errorprone.annotations.FormatMethod;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;

/** Creates command results. */
public final class Results {
  public static final CommandResult APPLIED = CommandResult.getDefaultInstance();
  public static final CommandResult UNCHANGED =
      CommandResult.newBuilder().setCode(Code.UNCHANGED).build();

  /** An earlier copy of a late command may have been decided. */
  public static final CommandResult LATE =
      createError(Code.OUTCOME_UNKNOWN, "the request reached the leader too late; repeat it");

  private Results() {}

  @FormatMethod
  public static CommandResult createError(Code code, String format, Object... arguments) {
    return CommandResult.newBuilder().setCode(code).setMessage(format.formatted(arguments)).build();
  }

  public static CommandResult createJobResult(Code code, long jobVersion) {
    return CommandResult.newBuilder().setCode(code).setJobVersion(jobVersion).build();
  }
}
