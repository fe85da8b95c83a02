package dev.tiller.server.inputs;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.templates.FileTemplate;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Finds jobs that list themselves, directly or not, in files with {@code on_change: restart}. */
final class RestartCycles {
  private static final int MAX_VISITED_BYTES = 1 << 20;

  private RestartCycles() {}

  /** Returns true also if the search reaches its limit, because that answer ends any cycle. */
  static boolean isInCycle(ClusterState state, JobState origin) {
    String namespace = Namespaces.getNamespace(origin.name());
    Set<String> reachedNames = new HashSet<>();
    Queue<JobState> unvisited = new ArrayDeque<>(List.of(origin));
    long visitedBytes = 0;
    while (!unvisited.isEmpty() && visitedBytes < MAX_VISITED_BYTES) {
      TaskTemplate task = state.unpackTemplate(unvisited.remove().getSpec().getTask());
      visitedBytes += task.getSerializedSize();
      for (InlineFile file : task.getFilesList()) {
        if (!file.getOnChange().equals(FileTemplate.RESTART_ACTION)) {
          continue;
        }
        for (String localName : new FileTemplate(file.getContent()).getServiceNames()) {
          JobState listed = state.findVisibleJob(Namespaces.qualifyName(namespace, localName));
          if (listed != null && reachedNames.add(listed.name())) {
            unvisited.add(listed);
          }
        }
      }
      if (reachedNames.contains(origin.name())) {
        return true;
      }
    }
    return !unvisited.isEmpty();
  }
}
