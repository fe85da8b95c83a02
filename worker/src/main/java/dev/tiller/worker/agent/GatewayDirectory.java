package dev.tiller.worker.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.hash.Hashing;
import dev.tiller.core.model.Member;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.driver.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The known gateways in one worker's order of preference, with the backoff of each. */
final class GatewayDirectory {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_BACKOFF_DOUBLINGS = 4;
  private static final long FAILURE_MEMORY_NANOS = SECONDS.toNanos(30);

  /** One address at which a gateway may be reached. */
  final class Gateway {
    final GatewayAddress address;
    private final long weight;

    /** 0 for a seed that has not answered yet. */
    int serverId;

    private int failureCount;
    private long failedAtNanos = loop.readNanos() - FAILURE_MEMORY_NANOS;
    private long retryAtNanos = loop.readNanos();

    private Gateway(GatewayAddress address) {
      this.address = address;
      // Rendezvous hashing: a change of members moves only the workers of that member.
      this.weight = Hashing.murmur3_128().hashString(workerName + "@" + address, UTF_8).asLong();
    }

    void recordFailure() {
      long backoffNanos = FIRST_BACKOFF_NANOS << Math.min(failureCount++, MAX_BACKOFF_DOUBLINGS);
      failedAtNanos = loop.readNanos();
      retryAtNanos = failedAtNanos + random.nextLong(backoffNanos / 2, backoffNanos);
    }

    void recordSuccess() {
      failureCount = 0;
    }

    long getRetryDelayNanos() {
      return Math.max(0, retryAtNanos - loop.readNanos());
    }

    private long getNanosSinceFailure() {
      return Math.min(loop.readNanos() - failedAtNanos, FAILURE_MEMORY_NANOS);
    }
  }

  private final String workerName;
  private final List<GatewayAddress> seeds;
  private final HistoryStore store;
  private final EventLoop loop;
  private final RandomGenerator random;

  /** The members by weight, and then the seeds that are not the address of a member. */
  private List<Gateway> gateways = List.of();

  private int memberCount;
  private int voterCount;
  private int membersHash;
  private int storedMembersHash;

  GatewayDirectory(AgentConfig config, HistoryStore store, EventLoop loop, RandomGenerator random) {
    this.workerName = config.info().getName();
    this.seeds = Stream.concat(config.seeds().stream(), store.getGateways().stream()).toList();
    this.store = store;
    this.loop = loop;
    this.random = random;
    rankGateways(List.of());
  }

  /**
   * A server that is not serving may have been removed long ago, so its {@code members} only add to
   * the known gateways. Replacing them would forget which ones have failed.
   */
  void updateMembers(List<Member> members, boolean isServing) {
    if (!isServing && memberCount > 0) {
      addGateways(members);
    } else if (!members.isEmpty() && members.hashCode() != membersHash) {
      membersHash = members.hashCode();
      rankGateways(members);
    }
    if (isServing && !members.isEmpty() && membersHash != storedMembersHash) {
      storedMembersHash = membersHash;
      store.storeGateways(
          gateways.stream().limit(memberCount).map(gateway -> gateway.address).toList());
    }
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Returns how many servers the cluster can lose. */
  int getToleratedFailureCount() {
    return Math.max(0, voterCount - 1) / 2;
  }

  /** Makes the servers the last choice for a new connection. */
  void avoidServers(List<Integer> serverIds) {
    for (Gateway gateway : gateways) {
      if (serverIds.contains(gateway.serverId)) {
        gateway.failedAtNanos = loop.readNanos();
      }
    }
  }

  /** Returns the index of the server in the order of preference, or a larger one if unknown. */
  int getRank(int serverId) {
    int rank = 0;
    while (rank < gateways.size() && gateways.get(rank).serverId != serverId) {
      rank++;
    }
    return rank;
  }

  /** Returns the gateway that failed least recently, so that failing ones cannot hide the rest. */
  @Nullable Gateway findLeastRecentlyFailed(Predicate<Gateway> excluded) {
    return gateways.stream()
        .filter(excluded.negate())
        .min(
            Comparator.comparingLong((Gateway gateway) -> -gateway.getNanosSinceFailure())
                .thenComparingInt(gateway -> gateway.failureCount))
        .orElse(null);
  }

  /** Returns the first member ahead of {@code rank} that has not failed recently. */
  @Nullable Gateway findPreferredTo(int rank, Predicate<Gateway> excluded) {
    for (Gateway gateway : gateways.subList(0, Math.min(rank, memberCount))) {
      if (!excluded.test(gateway) && gateway.getNanosSinceFailure() == FAILURE_MEMORY_NANOS) {
        return gateway;
      }
    }
    return null;
  }

  private void addGateways(List<Member> members) {
    for (Member member : members) {
      var address = new GatewayAddress(member.getHost(), member.getWorkerPort());
      if (gateways.stream().noneMatch(gateway -> gateway.address.equals(address))) {
        var gateway = new Gateway(address);
        gateway.serverId = member.getId();
        gateways.add(gateway);
        // The next serving server's members then replace the list, even if they are unchanged.
        membersHash = 0;
      }
    }
  }

  private void rankGateways(List<Member> members) {
    Map<GatewayAddress, Gateway> known = new LinkedHashMap<>();
    gateways.forEach(gateway -> known.put(gateway.address, gateway));
    Comparator<Gateway> byWeight = Comparator.comparingLong(gateway -> gateway.weight);
    List<Gateway> ranked = new ArrayList<>();
    for (Member member : members) {
      var address = new GatewayAddress(member.getHost(), member.getWorkerPort());
      Gateway gateway = known.computeIfAbsent(address, Gateway::new);
      gateway.serverId = member.getId();
      ranked.add(gateway);
    }
    ranked.sort(byWeight);
    memberCount = ranked.size();
    voterCount = (int) members.stream().filter(Member::getVoter).count();
    ranked.addAll(
        seeds.stream()
            .distinct()
            .map(seed -> known.computeIfAbsent(seed, Gateway::new))
            .filter(gateway -> !ranked.contains(gateway))
            .sorted(byWeight)
            .toList());
    gateways = ranked;
  }
}
