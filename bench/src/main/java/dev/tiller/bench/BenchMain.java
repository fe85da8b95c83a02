package dev.tiller.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.bench.fleet.FleetCommand;
import dev.tiller.bench.history.RecordsWriter;
import dev.tiller.bench.replay.BenchmarkRun;
import dev.tiller.bench.replay.ReplayOptions;
import dev.tiller.bench.report.Report;
import dev.tiller.bench.search.SearchCommand;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.cli.support.CommandException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.node.ObjectNode;

/** The {@code tiller-bench} command. */
@Command(
    name = "tiller-bench",
    description = "Measures a Tiller cluster under load and faults, and checks its guarantees.",
    subcommands = {FleetCommand.class, SearchCommand.class},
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

  private BenchMain(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    var output = new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
    System.exit(executeCommand(output, arguments));
  }

  static int executeCommand(PrintWriter output, String... arguments) {
    int status =
        new CommandLine(new BenchMain(output))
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
    return replayTrace(Trace.readTrace(traceFile), null, outputOptions, replayOptions);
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

  private static int printError(Exception error, CommandLine command) {
    if (error instanceof IllegalArgumentException
        || error instanceof CommandException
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
