package dev.tiller.client.model;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A worker and its load. It is {@code faulty} while new tasks avoid it, and gets none while it has
 * {@code diskPressure} or is {@code cordoned}. {@code meta} has its attributes {@code meta.KEY}.
 * The devices are counted by kind, and absent if there are none.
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
    boolean keyRevoked,
    boolean cordoned,
    Map<String, String> meta,
    @Nullable Map<String, Long> devices,
    @Nullable Map<String, Long> usedDevices) {

  /** A server of release 0.3.0 sends no {@code meta}. */
  public WorkerSummary {
    meta = Objects.requireNonNullElse(meta, Map.of());
  }
}
