package dev.tiller.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a run differs from its scenario.
 *
 * @param conditions has the probe if it has any other condition
 * @param rate multiplies the wave's changes per second
 * @param waveSeconds replaces the duration of the scenario's wave, unless it is 0
 * @param weight of the wave's namespace; 0 for the default
 * @param sustainedChangesPerSecond the basis of the target of {@code overload}; 0 if not measured
 * @param jobs null for the scenario's own
 */
public record Variant(
    Set<Condition> conditions,
    double rate,
    int waveSeconds,
    int weight,
    int sustainedChangesPerSecond,
    @Nullable JobMix jobs) {
  public Variant {
    checkArgument(rate >= 0.01 && rate <= 10, "rate=%s is not from 0.01 to 10", rate);
    checkArgument(
        waveSeconds >= 0 && waveSeconds <= 3_600,
        "duration=%s is not from 0 to 3600 seconds",
        waveSeconds);
    conditions =
        Sets.immutableEnumSet(
            conditions.isEmpty() ? conditions : Sets.union(conditions, Set.of(Condition.PROBE)));
  }

  public Variant(
      Set<Condition> conditions,
      double rate,
      int waveSeconds,
      int weight,
      int sustainedChangesPerSecond) {
    this(conditions, rate, waveSeconds, weight, sustainedChangesPerSecond, null);
  }

  public static Variant of(Set<Condition> conditions) {
    return new Variant(conditions, 1, 0, 0, 0);
  }
}
