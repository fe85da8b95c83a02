package dev.tiller.cli.job;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import java.util.ArrayList;
import java.util.List;

/** The jobs of one command that did not succeed, which its progress lines would otherwise bury. */
final class DeploySummary {
  /** The most serious first. */
  private static final List<Integer> EXIT_CODES =
      List.of(ExitCodes.OUTCOME_UNKNOWN, ExitCodes.FAILURE, ExitCodes.BLOCKED, ExitCodes.SUCCESS);

  private final int jobCount;
  private final List<String> failures = new ArrayList<>();
  private int exitCode = ExitCodes.SUCCESS;

  DeploySummary(int jobCount) {
    this.jobCount = jobCount;
  }

  void addFailure(String description, int failureExitCode) {
    failures.add(description);
    if (EXIT_CODES.indexOf(failureExitCode) < EXIT_CODES.indexOf(exitCode)) {
      exitCode = failureExitCode;
    }
  }

  /** Repeats the failures of a command with several jobs, and returns the exit status. */
  int printSummary() {
    if (jobCount > 1 && !failures.isEmpty()) {
      Output.printProgress("%d of %d jobs did not succeed:".formatted(failures.size(), jobCount));
      failures.forEach(failure -> Output.printProgress("  " + failure));
    }
    return exitCode;
  }
}
