package dev.tiller.core.controller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedFork;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.ForkedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

  /** Runs {@code step} in a partition, and then its deferred calls. Returns their number. */
  private int runInPartition(Consumer<JobQueue> step) {
    var fork = new ProposedFork(proposed);
    fork.beginRound(new ForkedState(ClusterState.EMPTY, 1).getFork(0), 0, 0);
    var noPasses =
        new ForkedJobQueue.PassQueue() {
          @Override
          public boolean hasPass(String jobName) {
            return false;
          }

          @Override
          public boolean offerPass(String jobName) {
            return false;
          }
        };
    step.accept(new ForkedJobQueue(fork, queue, noPasses));
    List<Runnable> calls = fork.takeSharedActions();
    calls.forEach(Runnable::run);
    return calls.size();
  }

  @Test
  void partitionDefersOnlyTheCallsThatChangeTheQueue() {
    queue.markDirtyAfter("job", 20);

    assertThat(runInPartition(forked -> forked.markDirtyAfter("job", 20))).isZero();
    int callCount =
        runInPartition(forked -> {
          forked.markDirtyAfter("job", 19);
          forked.setLarge("job", false);
        });

    assertThat(callCount).isEqualTo(1);
    assertThat(pollJobsAt(18)).isEmpty();
    assertThat(pollJobsAt(19)).containsExactly("TIMERS job");
  }

  @Test
  void partitionSetsALaterTimerAfterCancellingAnEarlierOne() {
    queue.markDirtyAfter("job", 20);

    int callCount =
        runInPartition(forked -> {
          forked.cancelTimers("job");
          forked.markDirtyAfter("job", 30);
        });

    assertThat(callCount).isEqualTo(2);
    assertThat(pollJobsAt(29)).isEmpty();
    assertThat(pollJobsAt(30)).containsExactly("TIMERS job");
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
