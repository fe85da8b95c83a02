package dev.tiller.core.controller.commands;

import dev.tiller.core.model.LostConnection;
import dev.tiller.core.model.WorkerSession;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** The connections that each worker has lost since its last renewal. Not replicated. */
final class LostConnections {
  private static final class Losses {
    final IntSet serverIds = new IntArraySet();
    @Nullable LostConnection primary;
  }

  private final Int2ObjectMap<Losses> lossesByWorker = new Int2ObjectOpenHashMap<>();

  /** Returns the session of the primary connection if no connection is left, or else null. */
  @Nullable WorkerSession recordLoss(LostConnection lost) {
    Losses losses =
        lossesByWorker.computeIfAbsent(lost.getSession().getWorkerId(), _ -> new Losses());
    losses.serverIds.add(lost.getServerId());
    if (lost.getConnectionCount() > 0) {
      losses.primary = lost;
    }
    return losses.primary != null && losses.serverIds.size() >= losses.primary.getConnectionCount()
        ? losses.primary.getSession()
        : null;
  }

  void recordRenewal(int workerId) {
    if (!lossesByWorker.isEmpty()) {
      lossesByWorker.remove(workerId);
    }
  }
}
