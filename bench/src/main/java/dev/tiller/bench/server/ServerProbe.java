package dev.tiller.bench.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.bench.control.ControlServer;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ControlResponse;
import dev.tiller.bench.control.wire.ProbeStatus;
import dev.tiller.bench.control.wire.SetFault;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.server.TillerServer;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Answers the replayer's requests to one server. */
final class ServerProbe implements ControlServer.Handler {
  private static final Duration ACCUSATION_INTERVAL = Duration.ofMillis(500);

  private final TillerServer server;
  private final StateDamage damage;
  private final FaultHooks hooks;
  private final Map<Integer, BooleanSupplier> repairChecksByLine = new ConcurrentHashMap<>();

  ServerProbe(TillerServer server, FaultHooks hooks) {
    this.server = server;
    this.damage = new StateDamage(server.getNode(), server.getLog(), hooks);
    this.hooks = hooks;
  }

  @Override
  public void handleRequest(ControlRequest request, ControlResponse.Builder response) {
    switch (request.getKindCase()) {
      case SET_FAULT -> setFault(request.getSetFault());
      case READ_STATUS ->
          response.setStatus(
              ProbeStatus.newBuilder()
                  .addAllUnrepairedLines(listUnrepairedLines())
                  .setLeaderTerm(hooks.getLeaderTerm())
                  .setSnapshotCount(hooks.getSnapshotCount())
                  .setLastSnapshotMs(hooks.getLastSnapshotMillis()));
      case MEASURE_LIVE_HEAP -> response.setLiveHeapBytes(measureLiveHeap());
      default ->
          throw new IllegalArgumentException("not a server request: " + request.getKindCase());
    }
  }

  private List<Integer> listUnrepairedLines() {
    repairChecksByLine.values().removeIf(BooleanSupplier::getAsBoolean);
    return List.copyOf(repairChecksByLine.keySet());
  }

  private void setFault(SetFault fault) {
    FaultKind kind = FaultKind.valueOf(fault.getKind());
    String jobName = fault.getJobName();
    switch (kind) {
      case SNAPSHOT -> server.getLog().requestSnapshot();
      case BAD_RECORD -> repairChecksByLine.put(fault.getLine(), damage.commitBadRecords(jobName));
      case DIVERGE ->
          repairChecksByLine.put(fault.getLine(), damage.corruptPrimaryRecord(damage.selectJob()));
      case CORRUPT ->
          repairChecksByLine.put(
              fault.getLine(),
              fault.getWorkerNamesCount() > 0
                  ? damage.corruptUsage(fault.getWorkerNamesList())
                  : damage.corruptSummary(jobName.isEmpty() ? damage.selectJob() : jobName));
      default -> hooks.setEnabled(kind, fault.getEnabled());
    }
    if (kind == FaultKind.STALL_CONTROLLER && fault.getEnabled()) {
      server.getExecutor(Component.REPLICA).execute(() -> hooks.blockWhileEnabled(kind));
    } else if (kind == FaultKind.SLOW_CPU && fault.getEnabled()) {
      Thread.ofPlatform()
          .daemon()
          .start(
              new ThreadThrottle(
                  server.getExecutor(Component.REPLICA), () -> hooks.isEnabled(kind)));
    } else if (kind == FaultKind.FALSE_REPORTS && fault.getEnabled()) {
      Thread.startVirtualThread(this::repeatFalseReports);
    }
  }

  private void repeatFalseReports() {
    while (hooks.isEnabled(FaultKind.FALSE_REPORTS)) {
      damage.reportWorkersDown();
      Uninterruptibles.sleepUninterruptibly(ACCUSATION_INTERVAL);
    }
  }

  /** An explicit collection promotes every live object, so the young pools hold only newer ones. */
  private static long measureLiveHeap() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .filter(pool -> !pool.getName().matches(".*(Young|Eden|Survivor).*"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }
}
