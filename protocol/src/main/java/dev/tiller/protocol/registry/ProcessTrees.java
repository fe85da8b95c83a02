package dev.tiller.protocol.registry;

import java.util.List;

/** Ends skopeo together with its credential helper, which skopeo's own timeout does not cover. */
public final class ProcessTrees {
  private ProcessTrees() {}

  /** Leaves the streams of {@code process} open, and does not wait for its exit. */
  public static void killProcessTree(Process process) {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
