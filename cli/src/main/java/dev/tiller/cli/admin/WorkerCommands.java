package dev.tiller.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tiller.cli.job.VolumeCommands;
import dev.tiller.cli.support.AsynchronousLog;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.ListOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ProgressReader;
import dev.tiller.cli.support.ShutdownHooks;
import dev.tiller.client.Api;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.worker.TillerWorker;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tiller worker}, which runs the agent unless a subcommand is given. */
@Command(
    name = "worker",
    description = "Run a worker, or inspect and drain workers.",
    synopsisSubcommandLabel = "[COMMAND]",
    addMethodSubcommands = false)
public final class WorkerCommands implements Callable<Integer> {
  @Mixin AgentOptions agentOptions = new AgentOptions();
  @Spec @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!agentOptions.hasRequiredOptions()) {
      throw new ParameterException(
          requireNonNull(command).commandLine(),
          "give a command, or --servers and --data-dir to run a worker");
    }
    // The agent logs on the thread that renews leases, which a stalled disk must not block.
    try (var log = new AsynchronousLog()) {
      TillerWorker worker =
          TillerWorker.start(agentOptions.createConfig(), agentOptions.resetsHistory);
      ShutdownHooks.closeOnShutdown(() -> {
        try (log) {
          worker.close();
        }
      });
      Thread.currentThread().join();
    }
    return ExitCodes.SUCCESS;
  }

  @Command(name = "list", description = "List workers.")
  void listWorkers(
      @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names with this prefix.")
          @Nullable String prefix,
      @Option(names = "--datacenter", paramLabel = "NAME", description = "Only this datacenter.")
          @Nullable String datacenter,
      @Option(
              names = "--status",
              paramLabel = "STATUS",
              description = "ready, disconnected or down.")
          @Nullable WorkerStatus status,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(
        Api.listWorkers(prefix, datacenter, status),
        WorkerViews.createWorkerTable(),
        client,
        output);
  }

  @Command(name = "status", description = "Show a worker, its attributes and its tasks.")
  void printStatus(
      @Parameters(paramLabel = "WORKER") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    WorkerDetail worker = client.execute(Api.getWorker(name));
    output.printResult(worker, () -> WorkerViews.renderWorker(worker));
  }

  @Command(
      name = "drain",
      description = "Move a worker's tasks away, and wait until they have exited.")
  void drainWorker(
      @Parameters(paramLabel = "WORKER") String name,
      @Option(
              names = "--deadline",
              paramLabel = "DURATION",
              description = "Ignore jobs' disruption limits after this time. Default: 1h.")
          @Nullable String deadline,
      @Option(names = "--cancel", description = "Make the worker eligible for tasks again.")
          boolean cancel,
      @Option(
              names = {"-d", "--detach"},
              description = "Return as soon as the drain has begun.")
          boolean detach,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    if (cancel) {
      output.printMessage(client.execute(Api.cancelDrain(name)), name + ": eligible for tasks");
      return;
    }
    Acknowledgement result = client.execute(Api.drainWorker(name, deadline));
    if (!detach) {
      waitUntilDrained(client, name);
    }
    output.printMessage(result, name + (detach ? ": draining" : ": drained"));
  }

  @Command(name = "remove", description = "Remove a worker that is down, which frees its name.")
  void removeWorker(
      @Parameters(paramLabel = "WORKER") String name,
      @Option(
              names = "--force",
              description =
                  "Declare that the machine is off, so that its tasks are replaced at once. If they"
                      + " still run, their slots have two copies.")
          boolean force,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    WorkerRemoval result =
        client.execute(force ? Api.forceRemoveWorker(name) : Api.removeWorker(name));
    String outcome = result.outcome() == ChangeOutcome.UNCHANGED ? "does not exist" : "removed";
    output.printResult(
        result,
        () ->
            "%s: %s\n%s"
                .formatted(
                    Formats.escapeControlCharacters(name),
                    outcome,
                    VolumeCommands.describeRemovedVolumes(result)));
  }

  @Command(
      name = "revoke",
      description = "Revoke a worker's key. Its tasks are replaced once their leases have run out.")
  void revokeWorker(
      @Parameters(paramLabel = "WORKER") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    output.printMessage(client.execute(Api.revokeWorker(name)), name + ": key revoked");
  }

  private static void waitUntilDrained(ClientOptions client, String name)
      throws InterruptedException {
    Set<WorkerDetail.BlockingTask> reportedTasks = new HashSet<>();
    ProgressReader.waitUntil(() -> {
      WorkerDetail worker = client.execute(Api.getWorker(name));
      if (worker.summary().drain() == DrainState.DRAINED) {
        return true;
      }
      if (worker.summary().drain() == DrainState.NONE) {
        throw new CommandException("the drain of worker %s was cancelled".formatted(name));
      }
      for (WorkerDetail.BlockingTask task : worker.blockingTasks()) {
        if (reportedTasks.add(task)) {
          Output.printProgress(WorkerViews.describeBlockingTask(task));
        }
      }
      return false;
    });
  }
}
