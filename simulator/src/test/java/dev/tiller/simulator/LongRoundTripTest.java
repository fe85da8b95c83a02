package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CommandResult.Code;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Large commands on links with a high latency and no limit of bandwidth. */
class LongRoundTripTest {
  private static final int JOB_BYTES = 18 << 10;
  private static final int VERY_LARGE_JOB_BYTES = 200 << 10;
  private static final int JOBS_PER_SECOND = 20;

  private final Cluster cluster = new Cluster(Cluster.Options.createDefault(1, 3, 1));
  private final Random random = new Random(1);
  private int jobCount;

  @ParameterizedTest
  @ValueSource(longs = {140, 200})
  void largeJobsCommitConcurrently(long roundTripMillis) {
    startCluster();
    delayPackets(roundTripMillis);
    cluster.runFor(15 * SECOND);

    requireApplied(submitLargeJobs(10));
  }

  @ParameterizedTest
  @ValueSource(longs = {140, 200})
  void largeJobsCommitConcurrentlyAfterTheLatencyRisesUnderLoad(long roundTripMillis) {
    startCluster();
    var _ = submitLargeJobs(2);
    delayPackets(roundTripMillis);
    var _ = submitLargeJobs(8);

    requireApplied(submitLargeJobs(10));
  }

  @Test
  void veryLargeJobsCommitOnLinksWithAShortRoundTrip() {
    requireVeryLargeJobsApplied(2);
  }

  @Test
  void veryLargeJobsCommitOnLinksWithALongRoundTrip() {
    requireVeryLargeJobsApplied(140);
  }

  @Test
  void burstOfVeryLargeJobsAtOneServerCommitsOnLinksWithALongRoundTrip() {
    requireBurstApplied(140, 12);
  }

  @Test
  void largeBurstOfVeryLargeJobsCommitsOnLinksWithAShortRoundTrip() {
    requireBurstApplied(2, 48);
  }

  @Test
  @ExpectedToFail("N485: the windows of large commands start at one, and need round trips to open")
  void largeBurstOfVeryLargeJobsCommitsOnLinksWithALongRoundTrip() {
    requireBurstApplied(140, 48);
  }

  private void requireBurstApplied(long roundTripMillis, int burstJobCount) {
    startCluster();
    delayPackets(roundTripMillis);
    cluster.runFor(15 * SECOND);
    List<Clients.Write> writes = new ArrayList<>();
    while (writes.size() < burstJobCount) {
      writes.add(submitJob(VERY_LARGE_JOB_BYTES, cluster.findLeader()));
    }

    requireApplied(writes);
  }

  private void requireVeryLargeJobsApplied(long roundTripMillis) {
    startCluster();
    delayPackets(roundTripMillis);
    cluster.runFor(15 * SECOND);

    requireApplied(submitJobs(5, VERY_LARGE_JOB_BYTES));
  }

  private void startCluster() {
    cluster.start();
    cluster.runFor(6 * SECOND);
  }

  private void delayPackets(long roundTripMillis) {
    var faults = new Faults(cluster);
    List<Integer> serverIds = faults.getServerIds();
    var _ = faults.impairPackets(serverIds, serverIds, 0, roundTripMillis * MILLISECOND / 2);
  }

  private List<Clients.Write> submitLargeJobs(int durationSeconds) {
    return submitJobs(durationSeconds, JOB_BYTES);
  }

  /** Makes one attempt for each job. */
  private List<Clients.Write> submitJobs(int durationSeconds, int jobBytes) {
    List<Clients.Write> writes = new ArrayList<>();
    while (writes.size() < durationSeconds * JOBS_PER_SECOND) {
      writes.add(submitJob(jobBytes, cluster.servers.get((jobCount + 1) % 3)));
      cluster.runFor(SECOND / JOBS_PER_SECOND);
    }
    return writes;
  }

  private Clients.Write submitJob(int jobBytes, Server origin) {
    var bytes = new byte[jobBytes / 2];
    random.nextBytes(bytes);
    var spec = Jobs.createService("job-" + jobCount++, 0);
    spec.getTaskBuilder().addCommand(HexFormat.of().formatHex(bytes));
    Clients.Write write = cluster.clients.createWrite(Jobs.putJob(spec));
    cluster.clients.sendWrite(write, origin);
    return write;
  }

  private void requireApplied(List<Clients.Write> writes) {
    cluster.runFor(2 * SECOND);
    long appliedCount =
        writes.stream()
            .filter(write -> write.result != null && write.result.getCode() == Code.APPLIED)
            .count();
    assertThat(appliedCount).isEqualTo(writes.size());
  }
}
