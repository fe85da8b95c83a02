package dev.tiller.bench;

import static java.util.stream.Collectors.toSet;

import com.sun.management.OperatingSystemMXBean;
import dev.tiller.bench.scenario.Condition;
import dev.tiller.bench.scenario.JobMix;
import dev.tiller.bench.scenario.Scenario;
import dev.tiller.bench.scenario.Variant;
import dev.tiller.bench.trace.Trace;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Selects a generated trace. */
final class ScenarioOptions {
  private static final String ALL_CONDITIONS = "all";

  @Parameters(
      paramLabel = "SCENARIO",
      converter = ScenarioConverter.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.WAVE;

  @Option(
      names = "--scale",
      paramLabel = "F",
      converter = ScaleConverter.class,
      description = "Multiplies counts and rates; `auto` fits this machine. Default: 1.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--with",
      paramLabel = "CONDITION",
      split = ",",
      completionCandidates = ConditionNames.class,
      description = "Add work beside the scenario's: ${COMPLETION-CANDIDATES}.")
  List<String> conditionNames = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "F",
      description = "Multiplies the wave's changes per second. Default: 1.")
  double rate = 1;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The wave's duration. Default: the scenario's.")
  int waveSeconds;

  @Option(
      names = "--weight",
      paramLabel = "N",
      description = "Give the wave's namespace this weight. Default: none is sent.")
  int weight;

  @Option(
      names = "--sustained-rate",
      paramLabel = "N",
      description =
          "The changes per second at which `throughput` saturated; `overload` must reach 90%% of it.")
  int sustainedChangesPerSecond;

  @Option(
      names = "--jobs",
      paramLabel = "MIX",
      description = "Run with these jobs: ${COMPLETION-CANDIDATES}. Default: the scenario's.")
  @Nullable JobMix jobs;

  Trace generateTrace() {
    return scenario.generateTrace(
        scale,
        seed,
        new Variant(
            conditionNames.stream()
                .flatMap(name -> parseConditions(name).stream())
                .collect(toSet()),
            rate,
            waveSeconds,
            weight,
            sustainedChangesPerSecond,
            jobs));
  }

  private static Set<Condition> parseConditions(String name) {
    if (name.equals(ALL_CONDITIONS)) {
      return Condition.ALL;
    }
    return Set.of(
        Condition.findByName(name)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "--with: '%s' is not one of %s"
                        .formatted(name, String.join(", ", new ConditionNames())))));
  }

  /**
   * Returns 1 for 32 cores and 32 GiB. Seven JVMs need about 2 cores and 4 GiB at any scale, so a
   * small machine gets less than its share.
   */
  static double fitScale(int coreCount, long memoryBytes) {
    double byCores = (coreCount - 2) / 30.0;
    double byMemory = (memoryBytes / (double) (1L << 30) - 4) / 28;
    return Math.clamp(Math.floor(100 * Math.min(byCores, byMemory)) / 100, 0.01, 1);
  }

  static final class ConditionNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.concat(
              Arrays.stream(Condition.values()).map(Condition::toString), Stream.of(ALL_CONDITIONS))
          .iterator();
    }
  }

  static final class ScenarioConverter implements ITypeConverter<Scenario> {
    @Override
    public Scenario convert(String text) {
      return Scenario.findByName(text)
          .orElseThrow(() ->
              new TypeConversionException(
                  "'%s' is not one of %s".formatted(text, Arrays.toString(Scenario.values()))));
    }
  }

  static final class ScaleConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (!text.equals("auto")) {
        return Double.valueOf(text);
      }
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      return fitScale(system.getAvailableProcessors(), system.getTotalMemorySize());
    }
  }
}
