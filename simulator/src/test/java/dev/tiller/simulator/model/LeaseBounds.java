package dev.tiller.simulator.model;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The size of a search. Durations are in ticks, and a set of servers is a bit mask.
 *
 * @param voters the voters before the transition
 * @param nextVoters the voters after it
 * @param leases the lease of each task of the worker
 * @param promise the duration of a promise, or 0 without promises
 * @param isDeferred whether a task's lease begins with the first renewal after its placement
 * @param maxLease how long after its last grant a task may run on promises
 * @param drift the ticks that the worker's clock may omit, which is also the servers' margin
 * @param fastClocks the servers whose clocks may run at any rate
 * @param liars the servers that attest and confirm anything
 * @param blockers the servers that never clear a round
 * @param extraPromises how many promises the worker needs beyond a majority
 * @param renewals how many renewals can be in flight
 * @param requests how many requests for promises can be in flight
 * @param isOldWorker whether the worker ignores deferred leases
 * @param isRaised whether {@code maxLease} has just replaced {@code nextMaxLease}, so that a
 *     recovery may know only the latter
 */
record LeaseBounds(
    int voters,
    int nextVoters,
    Transition transition,
    List<Integer> leases,
    int promise,
    boolean isDeferred,
    int maxLease,
    int nextMaxLease,
    int drift,
    int fastClocks,
    int liars,
    int blockers,
    int extraPromises,
    int renewals,
    int requests,
    boolean isOldWorker,
    boolean isRaised) {

  /** An event that may occur once, at any time. */
  enum Transition {
    NONE,
    /** A committed change of the voters or of {@code max_lease}. */
    CHANGE,
    /** A forced recovery or a restore, which can lose the record of any task or renewal. */
    RECOVERY,
    /** The step from feature level 3 to 4. */
    UPGRADE
  }

  /** Parses settings such as {@code voters=111 leases=1/3}. A set has a binary digit per server. */
  static LeaseBounds parseBounds(String text) {
    Map<String, String> settings =
        new HashMap<>(Splitter.on(' ').withKeyValueSeparator('=').split(text));
    int voters = removeMask(settings, "voters", 0b111);
    int maxLease = removeNumber(settings, "maxLease", 4);
    var bounds =
        new LeaseBounds(
            voters,
            removeMask(settings, "nextVoters", voters),
            Transition.valueOf(removeText(settings, "transition", "NONE")),
            Splitter.on('/')
                .splitToStream(removeText(settings, "leases", "2"))
                .map(Integer::valueOf)
                .toList(),
            removeNumber(settings, "promise", 0),
            Boolean.parseBoolean(removeText(settings, "deferred", "false")),
            maxLease,
            removeNumber(settings, "nextMaxLease", maxLease),
            removeNumber(settings, "drift", 0),
            removeMask(settings, "fastClocks", 0),
            removeMask(settings, "liars", 0),
            removeMask(settings, "blockers", 0),
            removeNumber(settings, "extraPromises", 0),
            removeNumber(settings, "renewals", 1),
            removeNumber(settings, "requests", 1),
            Boolean.parseBoolean(removeText(settings, "oldWorker", "false")),
            Boolean.parseBoolean(removeText(settings, "raised", "false")));
    if (!settings.isEmpty()) {
      throw new IllegalArgumentException("unknown settings=" + settings.keySet());
    }
    return bounds;
  }

  int getServerCount() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(voters | nextVoters);
  }

  int getVoters(int generation) {
    return generation == 0 ? voters : nextVoters;
  }

  int getMaxLease(int generation) {
    return generation == 0 ? maxLease : nextMaxLease;
  }

  /** Returns a number for each server that is equal for interchangeable servers. */
  int[] classifyServers() {
    int[] classes = new int[getServerCount()];
    for (int mask : List.of(voters, nextVoters, fastClocks, liars, blockers)) {
      for (int server = 0; server < classes.length; server++) {
        classes[server] = 2 * classes[server] + (mask >> server & 1);
      }
    }
    return classes;
  }

  private static int removeMask(Map<String, String> settings, String name, int defaultMask) {
    return Integer.parseInt(removeText(settings, name, Integer.toBinaryString(defaultMask)), 2);
  }

  private static int removeNumber(Map<String, String> settings, String name, int defaultNumber) {
    return Integer.parseInt(removeText(settings, name, Integer.toString(defaultNumber)));
  }

  private static String removeText(Map<String, String> settings, String name, String defaultText) {
    String text = settings.remove(name);
    return text == null ? defaultText : text;
  }
}
