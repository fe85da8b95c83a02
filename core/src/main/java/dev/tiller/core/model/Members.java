package dev.tiller.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Functions on the list of servers. */
public final class Members {
  private Members() {}

  /** Nothing listens on this port, but it is part of the address that identifies a server. */
  public static int getDefaultRaftPort(int httpPort) {
    return httpPort + 3;
  }

  /** Throws {@link IllegalArgumentException} unless the ids are unique and one member votes. */
  public static void validateIds(List<Member> members) {
    if (members.stream().noneMatch(Member::getVoter)) {
      throw new IllegalArgumentException("servers must contain at least one voter");
    }
    var ids = new HashSet<Integer>();
    for (Member member : members) {
      if (member.getId() < 1 || !ids.add(member.getId())) {
        throw new IllegalArgumentException(
            "server id=%d must be positive and unique".formatted(member.getId()));
      }
    }
  }

  /** Returns whether {@code includesServerId} holds for more than half of the voters. */
  public static boolean isVoterMajority(List<Member> members, IntPredicate includesServerId) {
    int voterCount = 0;
    int includedCount = 0;
    for (Member member : members) {
      if (member.getVoter()) {
        voterCount++;
        if (includesServerId.test(member.getId())) {
          includedCount++;
        }
      }
    }
    return includedCount * 2 > voterCount;
  }
}
