package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L27: version 1 has two tasks, and the failed versions 2 and 3 have five. */
class JobModelTest {
  private final JobModel.ExpectedJob job = new JobModel.ExpectedJob();
  private final JobSpec withFailedCount = Jobs.createService("job", 5).build();

  @BeforeEach
  void addVersions() {
    job.addVersion(Jobs.createService("job", 2).build(), false);
    job.addVersion(DirectedTest.setCommand(withFailedCount.toBuilder(), "v2").build(), false);
    job.addVersion(DirectedTest.setCommand(withFailedCount.toBuilder(), "v3").build(), false);
  }

  @Test
  void revertToTheCountOfTheFailedVersionIsReported() {
    assertThatThrownBy(() -> job.buildRevertedSpec(1, withFailedCount))
        .hasMessageContaining("is reverted to count=5");
  }

  @Test
  void versionAfterAGapInTheHistoryMayKeepItsCount() {
    job.deletedVersions.add(2L);

    assertThat(job.buildRevertedSpec(1, withFailedCount).getCount()).isEqualTo(5);
  }
}
