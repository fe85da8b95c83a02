package dev.tiller.server.admission;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.ReadBarrier;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets reads wait for an entry that the leader proposed after they began. Once it has applied here,
 * so has every write that was acknowledged before. No clock is involved.
 *
 * <p>A barrier is also sent when there are no reads, as a probe of the leader.
 */
public final class ReadBarriers {
  private static final Command BARRIER =
      Command.newBuilder().setReadBarrier(ReadBarrier.getDefaultInstance()).build();
  private static final int MAX_BARRIERS_IN_FLIGHT = 2;

  private final NodeContext context;
  private final CommandForwarder forwarder;
  private List<Consumer<CommandResult>> waiting = new ArrayList<>();
  private int inFlightCount;
  private long sentNanos;
  private long passedNanos;
  private long passedSentNanos;
  private long passedSequence;
  private boolean passedOnce;

  public ReadBarriers(NodeContext context, CommandForwarder forwarder) {
    this.context = context;
    this.forwarder = forwarder;
    this.passedNanos = context.readNanos();
    this.passedSentNanos = passedNanos;
    this.sentNanos = passedNanos - Timeouts.RESEND_NANOS;
  }

  public static boolean isPassed(CommandResult result) {
    return result.getCode() == CommandResult.Code.UNCHANGED;
  }

  public void awaitBarrier(Consumer<CommandResult> reader) {
    waiting.add(reader);
    if (inFlightCount < MAX_BARRIERS_IN_FLIGHT) {
      sendBarrier();
    }
  }

  public void sendProbeIfDue(long nowNanos) {
    if (inFlightCount == 0 && nowNanos - sentNanos >= Timeouts.RESEND_NANOS) {
      sendBarrier();
    }
  }

  /** Returns whether this server has caught up at least once since it started. */
  public boolean hasPassed() {
    return passedOnce;
  }

  /** Returns the time at which a barrier last passed, or at which this server started. */
  public long getPassedNanos() {
    return passedNanos;
  }

  /** Returns when the barrier that last passed was sent, or when this server started. */
  public long getPassedSentNanos() {
    return passedSentNanos;
  }

  /** Returns the entry that the leader proposed for the barrier that last passed, or 0. */
  public long getPassedSequence() {
    return passedSequence;
  }

  private void sendBarrier() {
    List<Consumer<CommandResult>> readers = waiting;
    waiting = new ArrayList<>();
    inFlightCount++;
    sentNanos = context.readNanos();
    var acceptance = new Acceptance(0, sentNanos);
    forwarder.forwardCommand(
        BARRIER,
        acceptance,
        (result, sequence) -> {
          inFlightCount--;
          if (isPassed(result)) {
            passedOnce = true;
            passedNanos = context.readNanos();
            passedSentNanos = acceptance.nanos();
            passedSequence = sequence;
          }
          readers.forEach(reader -> reader.accept(result));
          if (!waiting.isEmpty()) {
            sendBarrier();
          }
        });
  }
}
