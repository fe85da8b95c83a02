package dev.tiller.server.consensus.storage;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;

/** Tells a bad sector from a transient error, by the failures of one read in a row. Thread-safe. */
final class ReadFailures {
  /** A server that is out of service opens its files once a second. */
  private static final int MAX_FAILURE_COUNT = 10;

  record Read(String fileName, long startOffset, long endOffset) {}

  private final Multiset<Read> failedReads = ConcurrentHashMultiset.create();

  /** Returns the exception to throw. */
  IOException recordFailure(Read read, IOException cause) {
    failedReads.add(read);
    String message = "cannot read %s: %s".formatted(read.fileName(), cause.getMessage());
    return failedReads.count(read) < MAX_FAILURE_COUNT
        ? new IOException(message, cause)
        : new CorruptionException(message);
  }

  void recordSuccess(Read read) {
    failedReads.setCount(read, 0);
  }
}
