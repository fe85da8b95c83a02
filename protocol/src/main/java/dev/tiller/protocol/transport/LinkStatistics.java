package dev.tiller.protocol.transport;

/**
 * What this end has sent and received on one TCP connection. The counts start again with a new
 * connection.
 *
 * @param segmentCount an estimate from the writes and their sizes, without retransmissions
 * @param retransmissionCount the kernel's count of retransmitted segments
 * @param isStalled whether TCP is repairing a loss, or has long waited for an acknowledgement
 * @param receiveIdleMillis the time since data last arrived, even a part of a frame
 */
public record LinkStatistics(
    long segmentCount, long retransmissionCount, boolean isStalled, long receiveIdleMillis) {
  public static final LinkStatistics NONE = new LinkStatistics(0, 0, false, Integer.MAX_VALUE);

  /** Also counts what has arrived on {@code other}, a second connection to the same peer. */
  public LinkStatistics mergeReceipts(LinkStatistics other) {
    return new LinkStatistics(
        segmentCount,
        retransmissionCount,
        isStalled,
        Math.min(receiveIdleMillis, other.receiveIdleMillis));
  }
}
