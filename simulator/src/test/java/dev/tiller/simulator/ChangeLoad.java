package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.simulator.ShippedClient.Submission;
import java.util.ArrayList;
import java.util.List;

/** Ordered changes at a fixed rate through the shipped client. A few jobs get most of them. */
final class ChangeLoad {
  /** Changes beyond this are skipped, which keeps an overloaded run short. */
  private static final int MAX_UNANSWERED_COUNT = 6_000;

  final List<Submission> submissions = new ArrayList<>();
  private final Cluster cluster;
  private final int jobCount;

  ChangeLoad(Cluster cluster, int jobCount) {
    this.cluster = cluster;
    this.jobCount = jobCount;
  }

  /** Runs the cluster for {@code durationNanos}, and returns the changes that began in it. */
  List<Submission> runLoad(int changesPerSecond, long durationNanos) {
    int firstIndex = submissions.size();
    for (long nanos = 0; nanos < durationNanos; nanos += SECOND / changesPerSecond) {
      if (cluster.clients.getRetryingCount() < MAX_UNANSWERED_COUNT) {
        submitChange();
      }
      cluster.runFor(SECOND / changesPerSecond);
    }
    return List.copyOf(submissions.subList(firstIndex, submissions.size()));
  }

  void waitUntilAnswered() {
    cluster.runUntil(
        "every change is answered", 60 * SECOND, () -> cluster.clients.getRetryingCount() == 0);
  }

  long countAnswered() {
    return submissions.stream().filter(submission -> submission.endNanos >= 0).count();
  }

  static long getMaxLatencyNanos(List<Submission> answered) {
    return answered.stream().mapToLong(one -> one.endNanos - one.startNanos).max().orElseThrow();
  }

  /** The ranks are log-uniform, which approximates a Zipf distribution with exponent 1. */
  private void submitChange() {
    String name = "job-" + (int) Math.pow(jobCount + 1, cluster.events.random.nextDouble());
    var spec = DirectedTest.setCommand(Jobs.createService(name, 0), "v" + submissions.size());
    submissions.add(cluster.clients.getShippedClient().submitOrdered(name, Jobs.putJob(spec)));
  }
}
