package dev.tiller.raft;

/** An operator's request to the leader. The leader executes them one at a time, in order. */
public sealed interface Operation {
  /**
   * Adds the server that runs at {@code address}, whose incarnation the leader learns from it. A
   * voter must first catch up; a non-voter need not be running.
   */
  record AddServer(int serverId, String address, boolean isVoter, int minFeatureLevel)
      implements Operation {
    /** Accepts a server of any version. */
    public AddServer(int serverId, String address, boolean isVoter) {
      this(serverId, address, isVoter, 0);
    }
  }

  /** Removes a server. A leader that removes itself then transfers leadership. */
  record RemoveServer(int serverId) implements Operation {}

  /**
   * Changes nothing. Once all earlier changes are complete, it is UNCHANGED if the membership
   * satisfies the addition or removal {@code change}, and otherwise REFUSED with {@code detail}.
   */
  record ConfirmChange(Operation change, String detail) implements Operation {}

  /** Transfers leadership to {@code serverId}, or to the most up-to-date voter if it is 0. */
  record TransferLeadership(int serverId) implements Operation {}

  enum Outcome {
    /** The change is committed, or the leader has stepped down for the transfer's target. */
    APPLIED,
    /** The requested state already held. */
    UNCHANGED,
    /** Nothing has changed. The detail says why. */
    REFUSED,
    /** This server does not lead or lost leadership. The operation may still take effect. */
    NOT_LEADER
  }
}
