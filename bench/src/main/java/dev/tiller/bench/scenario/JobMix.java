package dev.tiller.bench.scenario;

import java.util.Locale;

/** The jobs with which a scenario runs. docs/benchmarks.md describes each mix. */
public enum JobMix {
  /** Jobs without content, ports or an update policy. */
  TINY,
  /** Jobs as users write them. */
  MIXED,
  /** Mixed jobs, each of whose tasks gets a JWT. */
  IDENTITY,
  /** Mixed jobs and batch jobs, at the size and the rate of the next fleet. */
  TARGET;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
