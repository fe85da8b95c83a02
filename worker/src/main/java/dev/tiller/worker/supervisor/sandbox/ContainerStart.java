package dev.tiller.worker.supervisor.sandbox;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files of runc through which a container's start is observed.
 *
 * @param pidFile appears once the container's first process has attempted the exec of its program
 * @param execFifo as runc sees it. runc reads it to its end before it writes {@code pidFile}, and
 *     reaps the first process only then
 */
public record ContainerStart(Path pidFile, Path execFifo) {
  public boolean isContainerCreated() {
    return Files.exists(pidFile);
  }
}
