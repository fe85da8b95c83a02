package dev.tiller.cli.release;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.PollTimer;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.client.model.RevertReleaseRequest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller release}. */
@Command(
    name = "release",
    description = "Inspect, halt and revert what `tiller apply` has deployed.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class ReleaseCommands {
  private static final int MAX_LISTED_CHANGES = 50;

  /** The result of {@code release status}: the release, and the change of each job. */
  record ReleaseReport(@JsonUnwrapped ReleaseSummary release, List<ReleaseChangeInfo> jobChanges) {}

  @Command(name = "list", description = "List releases.")
  void listReleases(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(
        client.listAll(ReleaseApi.listReleases()),
        ReleaseViews.createReleaseTable(client.hasAllNamespaces()));
  }

  @Command(name = "status", description = "Show the progress of a release, and of its jobs.")
  int printStatus(
      @Parameters(paramLabel = "RELEASE") String name,
      @Option(names = "--wait", description = "Follow it, and exit as `tiller apply` would.")
          boolean waits,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    ReleaseSummary release = client.execute(ReleaseApi.getRelease(name));
    if (waits) {
      return new ReleaseWatcher(client, output, name).followRelease(release, release.number());
    } else if (output.isJson()) {
      output.printResult(
          new ReleaseReport(release, client.listAll(ReleaseApi.listChanges(name))), () -> "");
      return ExitCodes.SUCCESS;
    }
    Page<ReleaseChangeInfo> changes =
        client.execute(ReleaseApi.listChanges(name).withPage(MAX_LISTED_CHANGES, null));
    int omittedCount = changes.total() - changes.items().size();
    output.printResult(
        release,
        () ->
            ReleaseViews.renderRelease(release)
                + (changes.items().isEmpty()
                    ? ""
                    : "\n" + ReleaseViews.createChangeTable().renderRows(changes.items()))
                + (omittedCount == 0
                    ? ""
                    : "%d more, which --json lists\n".formatted(omittedCount)));
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "revert",
      description =
          "Return every job to what it was before the latest apply, also created and pruned ones.")
  int revertRelease(
      @Parameters(paramLabel = "RELEASE") String name,
      @Mixin RollOptions roll,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    if (roll.isDryRun) {
      return ReleaseViews.printPlan(output, name, client.execute(ReleaseApi.planRevert(name)));
    }
    ReleaseStart start =
        client.execute(
            ReleaseApi.revertRelease(name, new RevertReleaseRequest(roll.maxParallelJobs)));
    return new ReleaseWatcher(client, output, name).followStart(start, roll.detaches);
  }

  @Command(name = "halt", description = "Change no further job. Rollouts that have begun continue.")
  void haltRelease(
      @Parameters(paramLabel = "RELEASE") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(ReleaseApi.haltRelease(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": has ended already" : ": halted"));
  }

  @Command(
      name = "promote",
      description = "Promote all canaries of the present apply, and follow it.")
  int promoteRelease(
      @Parameters(paramLabel = "RELEASE") String name,
      @Option(
              names = {"-d", "--detach"},
              description = "Return as soon as the change is saved.")
          boolean detaches,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    Acknowledgement result = client.execute(ReleaseApi.promoteRelease(name));
    if (detaches) {
      output.printMessage(result, name + ": promoted");
      return ExitCodes.SUCCESS;
    }
    return printStatus(name, /* waits= */ true, client, output);
  }

  @Command(
      name = "delete",
      description = "Delete a release. Its jobs keep running, without an owner.")
  void deleteRelease(
      @Parameters(paramLabel = "RELEASE") String name,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    Acknowledgement result = client.execute(ReleaseApi.deleteRelease(name));
    var timer = new PollTimer();
    ReleaseSummary release = ReleaseWatcher.findRelease(client, name);
    while (release != null && release.status() == ReleaseStatus.DELETING) {
      timer.sleepUntilNextPoll();
      release = ReleaseWatcher.findRelease(client, name);
    }
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": deleted"));
  }
}
