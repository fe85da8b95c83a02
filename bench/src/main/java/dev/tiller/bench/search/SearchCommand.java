package dev.tiller.bench.search;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tiller-bench search}. */
@Command(
    name = "search",
    description = "Run seeded workloads in one process, and report the most expensive steps.")
public final class SearchCommand implements Callable<Integer> {
  private static final int EXAMPLES_PER_KIND = 3;

  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the first workload. Default: ${DEFAULT-VALUE}.")
  private long firstSeed = 1;

  @Option(names = "--workloads", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int workloadCount = 1_000;

  @Option(
      names = "--only",
      paramLabel = "SEED",
      split = ",",
      description = "Run these workloads instead.")
  private List<Long> selectedSeeds = new ArrayList<>();

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "Workloads that run first, unmeasured. Default: ${DEFAULT-VALUE}.")
  private int warmUpCount = 16;

  @Option(names = "--scale", paramLabel = "F", description = "Multiplies counts. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--limit-ms",
      paramLabel = "MS",
      description = "The most CPU time of a step of the leader. Default: 5.")
  private double limitMs = 5;

  @Option(names = "--threads", paramLabel = "N", description = "Default: half of the cores.")
  private int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Option(
      names = "--heap",
      description = "Compare the servers' live heap with the state's charge, on one thread.")
  private boolean measuresHeap;

  @Option(
      names = "--verbose",
      description = "Print each workload's actions, and the stacks of slow steps.")
  private boolean verbose;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    checkArgument(
        workloadCount > 0 && threadCount > 0 && warmUpCount >= 0,
        "--workloads and --threads must be positive, and --warm-up must not be negative");
    PrintWriter output = requireNonNull(command).commandLine().getOut();
    long limitNanos = Math.round(limitMs * 1e6);
    var stopwatch = Stopwatch.createStarted();
    var search = new WorkloadSearch(scale, measuresHeap);
    runWorkloads(
        search, listSeeds(-warmUpCount, measuresHeap ? 0 : warmUpCount), Long.MAX_VALUE, _ -> {});
    List<WorkloadSearch.Outcome> outcomes = new ArrayList<>();
    runWorkloads(
        search,
        selectedSeeds.isEmpty() ? listSeeds(firstSeed, workloadCount) : selectedSeeds,
        limitNanos,
        outcome -> {
          outcomes.add(outcome);
          printOutcome(output, search, outcome, limitNanos);
        });
    printCostliestSteps(output, outcomes, limitNanos);
    long slowCount =
        outcomes.stream().filter(outcome -> !outcome.listSlowSteps(limitNanos).isEmpty()).count();
    long failedCount = outcomes.stream().filter(outcome -> outcome.failure() != null).count();
    output.printf(
        "workloads=%d steps=%d over_limit=%d failed=%d seconds=%d%n",
        outcomes.size(),
        outcomes.stream().mapToLong(WorkloadSearch.Outcome::stepCount).sum(),
        slowCount,
        failedCount,
        stopwatch.elapsed().toSeconds());
    return slowCount + failedCount == 0 ? 0 : 1;
  }

  private static List<Long> listSeeds(long first, int count) {
    return LongStream.range(first, first + count).boxed().toList();
  }

  /** Passes the outcomes to {@code consumer} one at a time, as they complete. */
  private void runWorkloads(
      WorkloadSearch search,
      List<Long> seeds,
      long limitNanos,
      Consumer<WorkloadSearch.Outcome> consumer)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(measuresHeap ? 1 : threadCount)) {
      var completed = new ExecutorCompletionService<WorkloadSearch.Outcome>(executor);
      seeds.forEach(next -> {
        var _ = completed.submit(() -> search.runWorkload(next, limitNanos));
      });
      for (int index = 0; index < seeds.size(); index++) {
        consumer.accept(completed.take().get());
      }
    }
  }

  private void printOutcome(
      PrintWriter output, WorkloadSearch search, WorkloadSearch.Outcome outcome, long limitNanos) {
    if (verbose) {
      outcome.actions().forEach(action -> output.printf("seed=%d %s%n", outcome.seed(), action));
    }
    List<Step> slowSteps = outcome.listSlowSteps(limitNanos);
    Map<Long, List<String>> stacks =
        verbose && !slowSteps.isEmpty() ? search.sampleStacks(outcome.seed(), slowSteps) : Map.of();
    for (Step step : slowSteps) {
      output.println("SLOW " + formatStep(step));
      stacks.getOrDefault(step.index(), List.of()).forEach(stack -> output.println("    " + stack));
    }
    if (outcome.failure() != null) {
      output.printf("FAILED seed=%d after: %s%n", outcome.seed(), outcome.actions().getLast());
      outcome.failure().printStackTrace(output);
    }
    output.flush();
  }

  private static void printCostliestSteps(
      PrintWriter output, List<WorkloadSearch.Outcome> outcomes, long limitNanos) {
    outcomes.stream()
        .flatMap(outcome -> outcome.costliestByKind().values().stream())
        .sorted(Step.BY_COST.reversed())
        .collect(groupingBy(Step::kind, TreeMap::new, Collectors.toList()))
        .forEach((kind, steps) -> {
          output.printf(
              "%s%s: above the limit in %d workloads%n",
              kind,
              steps.getFirst().limitFactor() > 0 ? "" : " (not limited)",
              steps.stream()
                  .filter(step -> step.cpuNanos() / Math.max(1, step.limitFactor()) > limitNanos)
                  .count());
          steps.stream()
              .limit(EXAMPLES_PER_KIND)
              .forEach(step -> output.println("  " + formatStep(step)));
        });
  }

  private static String formatStep(Step step) {
    return String.format(
        Locale.ROOT,
        "%7.2f ms kind=%s seed=%d step=%d subject=\"%s\" after: %s",
        step.cpuNanos() / 1e6,
        step.kind(),
        step.seed(),
        step.index(),
        step.subject(),
        Ascii.truncate(step.action(), 100, "..."));
  }
}
