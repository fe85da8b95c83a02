package dev.tiller.core.state;

/**
 * How far the digest in the log is from the sum of a state's records. It lasts until an entry is
 * decided on that sum. No snapshot holds it. See journal/confirmed-entries.md.
 *
 * @param audit what servers of 0.3.0 and 0.4.0 have omitted for rewritten audit chunks
 * @param unexplained any other difference, in entries that were applied because they are confirmed
 */
public record DigestOffset(long audit, long unexplained) {
  public static final DigestOffset NONE = new DigestOffset(0, 0);

  public long getTotal() {
    return audit + unexplained;
  }

  public boolean isZero() {
    return audit == 0 && unexplained == 0;
  }
}
