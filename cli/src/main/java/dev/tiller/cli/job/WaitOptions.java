package dev.tiller.cli.job;

import dev.tiller.cli.job.JobProgress.Goal;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.client.model.JobChange;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that say how long a command follows the job changes that it made. */
final class WaitOptions {
  @Option(
      names = {"-d", "--detach"},
      description = "Return as soon as the change is saved.")
  boolean detach;

  @Option(names = "--wait", description = "Follow a batch job until it has finished.")
  boolean untilFinished;

  /** Prints {@code summary} at the end, and returns the command's exit status. */
  int waitForChanges(ClientOptions client, List<JobChange> changes, DeploySummary summary)
      throws InterruptedException {
    return detach && !untilFinished
        ? summary.printSummary()
        : new JobWatcher(client, untilFinished ? Goal.FINISHED : Goal.DEPLOYED)
            .waitForChanges(changes, summary);
  }
}
