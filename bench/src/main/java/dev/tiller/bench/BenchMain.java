package dev.tiller.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tiller.bench.fleet.FleetCommand;
import dev.tiller.bench.history.ExternalFault;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RecordsWriter;
import dev.tiller.bench.loop.LoopCommand;
import dev.tiller.bench.replay.BenchmarkRun;
import dev.tiller.bench.replay.PrivateNetwork;
import dev.tiller.bench.replay.ReplayOptions;
import dev.tiller.bench.report.Report;
import dev.tiller.bench.search.SearchCommand;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.cli.support.CommandException;
import dev.tiller.client.TillerException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code tiller-bench} command. */
@Command(
    name = "tiller-bench",
    description = "Measures a Tiller cluster under load and faults, and checks its guarantees.",
    subcommands = {FleetCommand.class, LoopCommand.class, SearchCommand.class},
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {"0:no violation", "1:a guarantee was violated", "2:the run could not be made"})
public final class BenchMain {
  private static final int EXIT_VIOLATION = 1;
  private static final int EXIT_ERROR = 2;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private final PrintWriter output;

  private final String[] arguments;

  private BenchMain(PrintWriter output, String[] arguments) {
    this.arguments = arguments;
    this.output = output;
  }

  public static void main(String[] arguments) {
    var output = new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
    System.exit(executeCommand(output, arguments));
  }

  static int executeCommand(PrintWriter output, String... arguments) {
    int status =
        new CommandLine(new BenchMain(output, arguments))
            .setOut(output)
            .setExecutionExceptionHandler((error, command, _) -> printError(error, command))
            .execute(arguments);
    output.flush();
    return status;
  }

  @Command(name = "generate", description = "Print a scenario's trace.")
  void generateTrace(@Mixin ScenarioOptions scenario) throws IOException {
    scenario.generateTrace().writeTrace(output);
  }

  @Command(name = "replay", description = "Start a cluster, replay a trace and check the history.")
  int replayFile(
      @Parameters(paramLabel = "TRACE") Path traceFile,
      @Mixin OutputOptions outputOptions,
      @Mixin ReplayOptions replayOptions)
      throws IOException, InterruptedException {
    Trace trace = Trace.readTrace(traceFile);
    checkArgument(
        Files.isRegularFile(traceFile) || !PrivateNetwork.shouldCreate(trace, replayOptions),
        "a trace with packet_loss is read twice, so %s must be a regular file",
        traceFile);
    return replayTrace(trace, null, outputOptions, replayOptions);
  }

  @Command(name = "run", description = "Generate a scenario's trace and replay it.")
  int runScenario(
      @Mixin ScenarioOptions scenario,
      @Mixin OutputOptions outputOptions,
      @Mixin ReplayOptions replayOptions)
      throws IOException, InterruptedException {
    return replayTrace(scenario.generateTrace(), scenario, outputOptions, replayOptions);
  }

  private int replayTrace(
      Trace trace,
      @Nullable ScenarioOptions scenario,
      OutputOptions outputOptions,
      ReplayOptions replayOptions)
      throws IOException, InterruptedException {
    if (PrivateNetwork.shouldCreate(trace, replayOptions)) {
      return PrivateNetwork.runCommand(BenchMain.class, arguments, output);
    }
    if (outputOptions.recordsFile != null) {
      // An unwritable file must fail now, not after the run.
      Files.writeString(outputOptions.recordsFile, "");
    }
    Report report;
    try (var run = new BenchmarkRun(replayOptions)) {
      BenchmarkRun.Outcome outcome = run.replayTrace(trace);
      if (outputOptions.recordsFile != null) {
        RecordsWriter.writeRecords(outcome.history(), outputOptions.recordsFile);
      }
      if (outputOptions.externalFaultsFile != null) {
        addExternalFaults(outcome.history(), outputOptions.externalFaultsFile);
      }
      report = new Report(outcome.history(), outcome.measurements());
      if (report.listViolationExamples().isEmpty()) {
        run.markPassed();
      }
    }
    ObjectNode result = report.buildResult(trace.getConfiguration());
    if (scenario != null) {
      result.put("scale", scenario.scale).put("seed", scenario.seed);
    }
    if (outputOptions.timeline) {
      report.printTimeline(output);
      result
          .path("cpu_us_per_change")
          .properties()
          .forEach(process ->
              output.printf("CPU us per change of %s: %s%n", process.getKey(), process.getValue()));
    }
    printObjects(output, "failover: ", result.get("failovers"));
    printObjects(output, "slow start: ", result.get("slowest_starts"));
    if (result.get("worker_faulted").asLong() > 0) {
      output.printf(
          "on faulted workers, and not in start_ms: tasks=%s start_ms=%s%n",
          result.get("worker_faulted"), result.get("worker_faulted_start_ms"));
    }
    report.listViolationExamples().forEach(violation -> output.println("VIOLATION " + violation));
    result
        .get("targets_met")
        .properties()
        .forEach(target ->
            output.println(
                (target.getValue().asBoolean() ? "met:    " : "missed: ") + target.getKey()));
    output.println(TraceJson.MAPPER.writeValueAsString(result));
    return report.listViolationExamples().isEmpty() ? 0 : EXIT_VIOLATION;
  }

  private static void printObjects(PrintWriter output, String prefix, JsonNode objects) {
    for (JsonNode object : objects) {
      output.println(
          object
              .propertyStream()
              .map(field -> field.getKey() + "=" + field.getValue())
              .collect(joining(" ", prefix, "")));
    }
  }

  /** The labels are optional, so a bad file does not discard the finished run. */
  private static void addExternalFaults(History history, Path file) {
    try {
      history.externalFaults.addAll(ExternalFault.readFaults(file));
    } catch (JacksonException e) {
      LoggerFactory.getLogger(BenchMain.class)
          .error("--external-faults={} is ignored: {}", file, e.getMessage());
    }
  }

  private static int printError(Exception error, CommandLine command) {
    if (error instanceof IllegalArgumentException
        || error instanceof CommandException
        || error instanceof TillerException
        || error instanceof IOException) {
      // The message of a FileSystemException is only the path.
      command
          .getErr()
          .println("error: " + (error instanceof FileSystemException ? error : error.getMessage()));
    } else {
      error.printStackTrace(command.getErr());
    }
    return EXIT_ERROR;
  }
}
