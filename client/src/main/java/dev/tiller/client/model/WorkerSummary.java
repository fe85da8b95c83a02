package dev.tiller.client.model;

/**
 * A worker and its load. It is {@code faulty} while new tasks avoid it, and gets none while it has
 * {@code diskPressure}.
 */
public record WorkerSummary(
    String name,
    String datacenter,
    String address,
    WorkerStatus status,
    DrainState drain,
    boolean faulty,
    int cpuMillis,
    int memoryMib,
    long usedCpuMillis,
    long usedMemoryMib,
    int taskCount,
    boolean diskPressure,
    boolean keyRevoked) {}
