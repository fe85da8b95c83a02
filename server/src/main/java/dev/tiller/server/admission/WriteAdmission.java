package dev.tiller.server.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Bounds the commands and bytes that each flow has between this server and the leader.
 *
 * <p>A successor gets one of the ordinary permits only after its predecessor has one here, or is
 * decided. Any other successor takes from a pool of its own, for which nothing waits. So no
 * successor holds a permit that its predecessor needs, on any server. Successors that have waited
 * with their predecessor get their permits in its turn. Thread-safe.
 */
public final class WriteAdmission {
  /** One flow of weight 1 can hold 512. */
  static final int CAPACITY_UNITS = 768;

  /** A command takes one unit, and another for each of these. */
  static final int BYTES_PER_UNIT = 4096;

  /**
   * @param forwarded completes once the command is forwarded
   * @param turnIndex the number of its predecessors that get their permits in the same turn
   */
  private record Admission(CompletableFuture<?> forwarded, int turnIndex) {
    int getSuccessorTurnIndex() {
      return forwarded.isDone() ? 0 : (turnIndex + 1) % CommandQueue.COMMANDS_PER_JOB_TURN;
    }
  }

  private final ShareContext context;
  private final PermitPool permits;
  private final PermitPool earlySuccessorPermits;

  /** The commands that hold or await an ordinary permit. */
  private final Map<IdempotencyKey, Admission> admissionsByKey = new ConcurrentHashMap<>();

  public WriteAdmission(ShareContext context) {
    this.context = context;
    permits = new PermitPool(context, Resource.WRITES, CAPACITY_UNITS, "write permits");
    earlySuccessorPermits =
        new PermitPool(
            context,
            Resource.WRITES,
            CAPACITY_UNITS,
            "permits for writes whose predecessor it has not seen");
  }

  /**
   * Calls {@code forward} once {@code command} has a permit, and returns its result. Fails with
   * {@link RefusedException} if the command, or a predecessor that waits here, gets none in time.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
  public CompletableFuture<CommandResult> admitCommand(
      ClusterState state, Command command, Supplier<CompletableFuture<CommandResult>> forward) {
    Flow flow = Commands.getFlow(state, command);
    int units = 1 + command.getSerializedSize() / BYTES_PER_UNIT;
    var predecessor = new Admission(completedFuture(true), 0);
    if (CommandConditions.awaitsPredecessor(state, command)) {
      predecessor = admissionsByKey.get(command.getPredecessorKey());
      if (predecessor == null) {
        return completedFuture(flow)
            .thenCompose(
                _ -> forwardCommand(earlySuccessorPermits.takePermit(flow, units), forward));
      }
    }
    int turnIndex = predecessor.getSuccessorTurnIndex();
    long deadlineNanos = context.clock().getAsLong() + Timeouts.WRITE_PERMIT_NANOS;
    CompletableFuture<CompletableFuture<CommandResult>> forwarded =
        predecessor
            .forwarded()
            .thenCompose(_ ->
                permits.acquirePermit(
                    flow,
                    Commands.getJobName(command),
                    units,
                    deadlineNanos - context.clock().getAsLong(),
                    /* continuesTurn= */ turnIndex > 0))
            .thenApply(permit -> forwardCommand(permit, forward));
    IdempotencyKey key = command.getIdempotencyKey();
    var admission = new Admission(forwarded, turnIndex);
    admissionsByKey.put(key, admission);
    return forwarded
        .thenCompose(result -> result)
        .whenComplete((_, _) -> admissionsByKey.remove(key, admission));
  }

  public void expireWaiters() {
    permits.expireWaiters();
  }

  private static CompletableFuture<CommandResult> forwardCommand(
      PermitPool.Permit permit, Supplier<CompletableFuture<CommandResult>> forward) {
    return forward.get().whenComplete((_, _) -> permit.release());
  }
}
