package dev.tiller.bench.scenario;

/**
 * The counts of a cluster, as a multiple of the reference cluster's.
 *
 * @param workerFactor the size of a worker, as a multiple of the reference worker's
 * @param allocatedFraction the share of all workers' CPU that the tasks take
 */
record ClusterSize(
    int workerCount,
    int jobCount,
    int taskCount,
    int maxJobSize,
    double workerFactor,
    double allocatedFraction) {
  static final int WORKER_CPU_MILLIS = 32_000;
  static final int WORKER_MEMORY_MIB = 128 * 1024;
  static final double ALLOCATED_FRACTION = 0.85;

  /** One worker in each of the smallest number of racks. */
  static final int MIN_WORKER_COUNT = 30;

  static ClusterSize scaleReference(double scale) {
    return of(8_000, 40_000, 250_000, 1, scale);
  }

  static ClusterSize scaleLargeFleet(double scale) {
    return of(50_000, 250_000, 1_500_000, 1, scale);
  }

  /** A worker has 1.6 times the tasks of a reference worker, and the tasks have the same sizes. */
  static ClusterSize scaleTarget(double scale) {
    return of(20_000, 160_000, 1_000_000, 1.6, scale);
  }

  private static ClusterSize of(
      int workerCount, int jobCount, int taskCount, double workerFactor, double scale) {
    double factor = Math.max(scale, (double) MIN_WORKER_COUNT / workerCount);
    int scaledTaskCount = (int) Math.round(taskCount * factor);
    return new ClusterSize(
        (int) Math.round(workerCount * factor),
        (int) Math.round(jobCount * factor),
        scaledTaskCount,
        Math.clamp(scaledTaskCount / 50, 40, 5_000),
        workerFactor,
        ALLOCATED_FRACTION);
  }

  /** Enlarges the workers, so that two of the three datacenters have the former capacity. */
  ClusterSize addSpareDatacenter() {
    return new ClusterSize(
        workerCount, jobCount, taskCount, maxJobSize, workerFactor * 1.5, allocatedFraction / 1.5);
  }

  int getWorkerCpuMillis() {
    return (int) Math.round(WORKER_CPU_MILLIS * workerFactor);
  }

  int getWorkerMemoryMib() {
    return (int) Math.round(WORKER_MEMORY_MIB * workerFactor);
  }

  long getCapacityCpuMillis() {
    return (long) workerCount * getWorkerCpuMillis();
  }

  long getTargetCpuMillis() {
    return Math.round(getCapacityCpuMillis() * allocatedFraction);
  }
}
