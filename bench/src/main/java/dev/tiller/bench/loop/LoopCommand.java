package dev.tiller.bench.loop;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.tiller.bench.trace.TraceJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** The {@code tiller-bench loop} command. */
@Command(
    name = "loop",
    description = "Measure deciding and applying the changes of mixed-wave, in one process.")
public final class LoopCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiplies the numbers of workers, jobs and tasks. Default: 1.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "The changes before the measured ones. Default: ${DEFAULT-VALUE}.")
  int warmUpCount = 60_000;

  @Option(
      names = "--changes",
      paramLabel = "N",
      description = "The measured changes. Default: ${DEFAULT-VALUE}.")
  int changeCount = 60_000;

  @Option(
      names = "--changes-per-round",
      paramLabel = "N",
      description = "The changes that arrive for each entry. Default: ${DEFAULT-VALUE}.")
  int changesPerRound = 20;

  @Option(
      names = "--jfr",
      paramLabel = "FILE",
      description = "Write Flight Recorder samples of the measured changes.")
  @Nullable Path recordingFile;

  @Option(
      names = "--serial",
      description = "Take each of the leader's steps at its turn, on one thread.")
  boolean isSerial;

  @Override
  public Integer call() throws IOException {
    checkArgument(warmUpCount >= 0, "--warm-up=%s is negative", warmUpCount);
    checkArgument(changeCount > 0, "--changes=%s is not positive", changeCount);
    checkArgument(changesPerRound > 0, "--changes-per-round=%s is not positive", changesPerRound);
    var workload = LoopWorkload.generateWorkload(scale, seed, warmUpCount + changeCount);
    var run = new LoopRun(workload, changesPerRound, seed, isSerial);
    run.setUpCluster();
    run.sendChanges(workload.changes().subList(0, warmUpCount));
    ObjectNode result;
    try (Recording recording = recordingFile == null ? null : startRecording(recordingFile)) {
      result =
          run.measureChanges(workload.changes().subList(warmUpCount, warmUpCount + changeCount));
      if (recording != null) {
        recording.stop();
      }
    }
    List<String> violations = run.checkResult(result.put("scale", scale).put("seed", seed));
    PrintWriter output = requireNonNull(command).commandLine().getOut();
    violations.stream()
        .limit(MAX_PRINTED_VIOLATION_COUNT)
        .forEach(violation -> output.println("VIOLATION " + violation));
    output.println(TraceJson.MAPPER.writeValueAsString(result));
    return violations.isEmpty() ? 0 : 1;
  }

  private static Recording startRecording(Path file) throws IOException {
    var recording = new Recording();
    recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(1));
    recording.enable("jdk.ObjectAllocationSample").with("throttle", "2000/s").withStackTrace();
    recording.setDestination(file);
    recording.start();
    return recording;
  }
}
