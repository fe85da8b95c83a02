package dev.tiller.server.log.storage;

import java.io.IOException;

/** Lets fault tests stall or fail writes to the data directory. */
@FunctionalInterface
public interface DiskHook {
  DiskHook NONE = _ -> {};

  /** The kind of file that is written. */
  enum Target {
    LOG,
    /** An empty log segment, which is created ahead of the appends. */
    SEGMENT,
    METADATA,
    SNAPSHOT,
    UNREVOKED_TOKENS
  }

  /** Runs on the writing thread. Blocking stalls the write, and throwing fails it. */
  void beforeWrite(Target target) throws IOException;
}
