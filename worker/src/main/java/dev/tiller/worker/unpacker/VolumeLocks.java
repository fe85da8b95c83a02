package dev.tiller.worker.unpacker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Excludes the job's tasks on other workers from shared volumes. Each lock belongs to a flock
 * process that ends with its standard input, since Java has only locks that release 0.3.0 ignores.
 */
final class VolumeLocks implements AutoCloseable {
  private static final int CONFLICT_EXIT_CODE = 100;

  private final List<Process> holders = new ArrayList<>();

  /** Holds no lock while it waits for one, so workers need not agree on an order. */
  void acquireLocks(List<Path> files) throws IOException {
    List<Path> order = new ArrayList<>(files);
    int index = 0;
    while (index < order.size()) {
      if (acquireLock(order.get(index), /* waits= */ index == 0)) {
        index++;
      } else {
        close();
        order.addFirst(order.remove(index));
        index = 0;
      }
    }
  }

  /** Returns false only for a conflict. An NFS mount without a lock service stays unlocked. */
  private boolean acquireLock(Path file, boolean waits) throws IOException {
    Process process =
        Subprocesses.createBuilder(
                "flock",
                waits ? "--exclusive" : "--nonblock",
                "--conflict-exit-code=" + CONFLICT_EXIT_CODE,
                "--no-fork",
                file.toString(),
                "/bin/sh",
                "-c",
                "echo; read _")
            .start();
    holders.add(process);
    return process.getInputStream().read() >= 0
        || Subprocesses.waitForExit(process) != CONFLICT_EXIT_CODE;
  }

  @Override
  public void close() throws IOException {
    for (Process holder : holders) {
      holder.getOutputStream().close();
      var _ = Subprocesses.waitForExit(holder);
    }
    holders.clear();
  }
}
