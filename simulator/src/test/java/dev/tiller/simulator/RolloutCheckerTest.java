package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** U99: the checker gets a forged success of a rollout whose canaries have left old tasks. */
class RolloutCheckerTest extends DirectedTest {
  @ParameterizedTest
  @CsvSource({"SERVICE, 1, FAILED", "SYSTEM, 2, FAILED", "SYSTEM, 1, FINISHED"})
  void successBesideOutdatedTasksIsReported(
      JobType type, int outdatedCount, SlotDownload.Status status) {
    JobState job = runCanaries(type, outdatedCount, status);

    assertThatThrownBy(() -> checkSuccess(job)).hasMessageContaining("succeeds beside");
  }

  @Test
  void systemJobMayPassOneWorkerWhoseDownloadHasFailed() {
    JobState job = runCanaries(JobType.SYSTEM, 1, SlotDownload.Status.FAILED);

    assertThatCode(() -> checkSuccess(job)).doesNotThrowAnyException();
  }

  /** Returns a copy of a job with three slots, in which each has a download with {@code status}. */
  private JobState runCanaries(JobType type, int outdatedCount, SlotDownload.Status status) {
    startCluster(3, 3);
    JobSpec.Builder spec = Jobs.createService("job", type == JobType.SYSTEM ? 0 : 3).setType(type);
    spec.getUpdateBuilder().setCanary(3 - outdatedCount).setAutoPromote(false);
    runJob(spec);
    runJob(setCommand(spec, "v2"));
    JobState job = getJob("job");
    IntTrie<Slot> slots = job.slots();
    for (Slot slot : job.slots().toList()) {
      slots =
          slots.with(
              slot.getIndex(),
              slot.toBuilder().setDownload(SlotDownload.newBuilder().setStatus(status)).build());
    }
    return new JobState(
        job.name(), job.record(), job.versions(), slots, null, job.volumes(), job.checksum());
  }

  private void checkSuccess(JobState job) {
    Job.Builder record = job.record().toBuilder().setStableVersion(job.record().getVersion());
    record.getRolloutBuilder().setStatus(Rollout.Status.SUCCEEDED);
    RolloutChecker.checkSuccess(cluster.getState(), job, record.build());
  }
}
