package dev.tiller.core.controller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobQueueTest {
  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
  private final WorkQueue work = new WorkQueue(proposed, new ShareMeters());
  private final SharedJobQueue queue = new SharedJobQueue(proposed, work);

  private List<String> pollJobsAt(long millis) {
    proposed.setTime(millis * 1_000_000, millis);
    queue.wakeJobs();
    List<String> polled = new ArrayList<>();
    for (boolean acceptsBulk : new boolean[] {false, true}) {
      for (var entry = work.pollEntry(acceptsBulk);
          entry != null;
          entry = work.pollEntry(acceptsBulk)) {
        var job = (SharedJobQueue.DirtyJob) entry.getItem().item();
        queue.markClean(job.name());
        polled.add(job.lane() + " " + job.name());
      }
    }
    assertThat(queue.size()).isZero();
    return polled;
  }

  @Test
  void rolledBackDecisionLeavesNoTrace() {
    queue.markDirty("draining", Lane.WORKERS);
    queue.markDirtyAfter("timed", 20);
    queue.watchJob("upstream", "dependent");

    String failure =
        new Steps(proposed, StepListener.NONE)
            .tryDecision(() -> {
              queue.markDirty("new");
              queue.markDirty("draining");
              queue.setLarge("timed", true);
              queue.cancelTimers("timed");
              queue.markRestartAfter("restarting", 10);
              queue.notifyWatchers("upstream");
              queue.watchJob("upstream", "other");
              throw new IllegalStateException("failed");
            });

    assertThat(failure).contains("failed");
    assertThat(pollJobsAt(19)).containsExactly("WORKERS draining");
    queue.notifyWatchers("upstream");
    assertThat(pollJobsAt(20)).containsExactly("TIMERS timed", "DEPENDENTS dependent");
  }

  @Test
  void usersChangeMovesAJobAheadOfBulkWorkUnlessTheJobIsLarge() {
    queue.setLarge("large", true);
    queue.markDirty("small", Lane.RESTARTS);

    queue.markDirty("large");
    queue.markDirty("small");

    assertThat(pollJobsAt(0)).containsExactly("CHANGES small", "LARGE_JOBS large");
  }
}
