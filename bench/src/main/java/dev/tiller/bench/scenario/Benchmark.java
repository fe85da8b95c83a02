package dev.tiller.bench.scenario;

import java.util.Arrays;
import java.util.Optional;

/** A scenario with a job mix. Its name is the {@code scenario} of a trace, and selects targets. */
record Benchmark(Scenario scenario, JobMix jobs) {
  Benchmark {
    if (scenario == Scenario.MIXED_WAVE || scenario == Scenario.TARGET_WAVE) {
      scenario = Scenario.WAVE;
    }
  }

  static Optional<Benchmark> findByName(String name) {
    return Arrays.stream(Scenario.values())
        .flatMap(
            scenario -> Arrays.stream(JobMix.values()).map(jobs -> new Benchmark(scenario, jobs)))
        .filter(benchmark -> benchmark.toString().equals(name))
        .findAny();
  }

  /** Returns for example {@code leader-kill} or {@code mixed-leader-kill}. */
  @Override
  public String toString() {
    return jobs == scenario.getDefaultJobs() ? scenario.toString() : jobs + "-" + scenario;
  }
}
