package dev.tiller.protocol.transport;

/**
 * What this end has sent and received on one TCP connection. The counts start again with a new
 * connection.
 *
 * @param segmentCount an estimate from the writes and their sizes, without retransmissions
 * @param retransmissionCount the kernel's count of retransmitted segments
 * @param isStalled whether TCP is repairing a loss, or has long waited for an acknowledgement
 */
public record LinkStatistics(long segmentCount, long retransmissionCount, boolean isStalled) {
  public static final LinkStatistics NONE = new LinkStatistics(0, 0, false);
}
