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
import dev.tiller.cli.support.ShutdownHooks;
import dev.tiller.client.Api;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import dev.tiller.server.jobspec.Units;
import dev.tiller.worker.TillerWorker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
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
      @Mixin WorkerSelection selection,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(
        Api.listWorkers(prefix, datacenter, status, selection.findSelector()),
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
      description = "Move workers' tasks away, and wait until they have exited.")
  void drainWorkers(
      @Parameters(paramLabel = "WORKER", arity = "0..1") @Nullable String name,
      @Mixin WorkerSelection selection,
      @Option(
              names = "--max-parallel",
              paramLabel = "N",
              defaultValue = "1",
              description = "With --meta, drain this many workers at a time. Default: 1.")
          int maxParallel,
      @Option(
              names = "--deadline",
              paramLabel = "DURATION",
              description = "Ignore jobs' disruption limits after this time. Default: 1h.")
          @Nullable String deadline,
      @Option(names = "--cancel", description = "End the drain, but not a cordon.") boolean cancel,
      @Option(
              names = {"-d", "--detach"},
              description = "Return as soon as the drain has begun.")
          boolean detach,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    if (maxParallel < 1) {
      throw new CommandException("--max-parallel must be at least 1");
    } else if (detach && name == null) {
      throw new CommandException(
          "--detach requires the name of a worker, because this command starts each drain of --meta");
    }
    selection.requireOneTarget(name);
    if (name == null && cancel) {
      List<WorkerSummary> workers = selection.selectWorkers("drain --cancel", null, client);
      cancelDrains(workers, client);
      printOutcome(workers, WorkerCommands::describeCancellation, output);
    } else if (name == null) {
      // An invalid deadline must leave no worker cordoned.
      var _ = Units.parseDuration("--deadline", deadline, 0, 0, 30 * Units.DAY);
      List<WorkerSummary> workers = selection.selectWorkers("drain", null, client);
      new DrainQueue(selection, client, deadline, maxParallel).drainWorkers(workers);
      printOutcome(workers, _ -> "drained", output);
    } else if (cancel) {
      WorkerSummary worker = client.execute(Api.getWorker(name)).summary();
      output.printMessage(
          client.execute(Api.cancelDrain(name)), name + ": " + describeCancellation(worker));
    } else {
      Acknowledgement result = client.execute(Api.drainWorker(name, deadline));
      if (!detach) {
        DrainQueue.waitUntilDrained(client, name);
      }
      output.printMessage(result, name + (detach ? ": draining" : ": drained"));
    }
  }

  @Command(name = "cordon", description = "Place no new task on workers. Their tasks keep running.")
  void cordonWorkers(
      @Parameters(paramLabel = "WORKER", arity = "0..1") @Nullable String name,
      @Mixin WorkerSelection selection,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    List<WorkerSummary> workers = selection.selectWorkers("cordon", name, client);
    WorkerSelection.changeWorkers(workers, Api::cordonWorker, client);
    printOutcome(workers, _ -> "cordoned", output);
  }

  @Command(name = "uncordon", description = "End the cordons and the drains of workers.")
  void uncordonWorkers(
      @Parameters(paramLabel = "WORKER", arity = "0..1") @Nullable String name,
      @Mixin WorkerSelection selection,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    List<WorkerSummary> workers = selection.selectWorkers("uncordon", name, client);
    // In this order, a command that is draining them sees the cancellation at once.
    WorkerSelection.changeWorkers(workers, Api::uncordonWorker, client);
    cancelDrains(workers, client);
    printOutcome(workers, _ -> "eligible for tasks", output);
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

  private static void cancelDrains(List<WorkerSummary> workers, ClientOptions client) {
    WorkerSelection.changeWorkers(workers, Api::cancelDrain, client);
  }

  /** The JSON form is the list of the workers' names. */
  private static void printOutcome(
      List<WorkerSummary> workers, Function<WorkerSummary, String> getOutcome, Output output) {
    output.printResult(
        workers.stream().map(WorkerSummary::name).toList(),
        () ->
            workers.stream()
                .map(worker -> worker.name() + ": " + getOutcome.apply(worker) + "\n")
                .collect(Collectors.joining()));
  }

  private static String describeCancellation(WorkerSummary worker) {
    return worker.cordoned() ? "cordoned until `tiller worker uncordon`" : "eligible for tasks";
  }
}
