package dev.tiller.server.context;

import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import java.util.concurrent.atomic.LongAdder;

/** Counts what one server has done since it started. Read by any thread. */
public final class NodeCounters {
  public final LongAdder appliedEntries = new LongAdder();
  public final LongAdder skippedEntries = new LongAdder();
  public final LongAdder rejectedEntries = new LongAdder();
  public final LongAdder derivedRebuilds = new LongAdder();
  public final LongAdder reloads = new LongAdder();
  public final LongAdder plans = new LongAdder();
  public final LongAdder overloadRefusals = new LongAdder();
  public final LongAdder leaderReplacements = new LongAdder();
  public final LongAdder leaderRejections = new LongAdder();
  public final LongAdder falseRejections = new LongAdder();
  public final MessageCounts<WorkerMessage.KindCase> messagesFromWorkers =
      new MessageCounts<>(WorkerMessage.KindCase.class);
  public final MessageCounts<GatewayMessage.KindCase> messagesToWorkers =
      new MessageCounts<>(GatewayMessage.KindCase.class);
  public final ControllerCounters controller;
  public final ShareMeters shares;

  public NodeCounters(ControllerCounters controller) {
    this.controller = controller;
    this.shares = controller.shares;
  }
}
