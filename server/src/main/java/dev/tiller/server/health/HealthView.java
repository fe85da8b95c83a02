package dev.tiller.server.health;

import dev.tiller.server.config.AdaptiveTimeouts;
import java.util.List;

/**
 * The conclusions of the {@link PeerMonitor}, for other threads.
 *
 * @param isExcluded whether this server is out of service because a majority finds it slow
 * @param isIsolated whether it finds a majority of the voters silent
 * @param silentIds the peers that this server finds silent, or whose replica thread is stuck
 * @param slowIds the peers that this server finds slow
 * @param faultyIds the peers that a majority finds silent, or that report being stuck
 * @param successorIds the voters that are not silent, slow or stuck, with the best leader first
 */
public record HealthView(
    boolean isExcluded,
    boolean isIsolated,
    List<Integer> silentIds,
    List<Integer> slowIds,
    List<Integer> faultyIds,
    List<Integer> successorIds,
    AdaptiveTimeouts timeouts) {
  static final HealthView INITIAL =
      new HealthView(
          false, false, List.of(), List.of(), List.of(), List.of(), AdaptiveTimeouts.MINIMUM);
}
