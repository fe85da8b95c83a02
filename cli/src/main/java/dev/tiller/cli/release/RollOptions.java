package dev.tiller.cli.release;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that an apply and a revert share. */
final class RollOptions {
  @Option(
      names = "--dry-run",
      description =
          "Only show the changes. Exits with 0 if there are none, 5 if there are, and 4 if tasks would not fit.")
  boolean isDryRun;

  @Option(
      names = {"-d", "--detach"},
      description = "Return as soon as the servers have accepted the changes.")
  boolean detaches;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Nullable Integer maxParallelJobs;

  @Option(
      names = "--max-parallel-jobs",
      paramLabel = "N",
      description =
          "Change at most N jobs at a time. Default: 5%% of the running jobs, growing to 20%%.")
  void setMaxParallelJobs(int count) {
    if (count < 1) {
      throw new ParameterException(
          requireNonNull(command).commandLine(),
          "--max-parallel-jobs must be at least 1, found " + count);
    }
    maxParallelJobs = count;
  }
}
