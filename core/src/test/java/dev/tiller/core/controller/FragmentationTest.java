package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Submits jobs of one task each to two workers with 1,000 millicores each. */
class FragmentationTest {
  private final Fleet fleet = new Fleet();

  @Test
  void tasksThatKeepTheHeadroomShareAWorker() {
    assertThat(runJobs(300, 300, 1_000)).containsExactly(300, 300, 1_000);
  }

  @Test
  @ExpectedToFail("N718: the second task takes the idle worker to keep the first one's headroom")
  void tasksThatFillAWorkerLeaveTheOtherForALargeTask() {
    assertThat(runJobs(500, 500, 1_000)).containsExactly(500, 500, 1_000);
  }

  @Test
  @ExpectedToFail("N718: the second task takes the idle worker to keep the first one's headroom")
  void jobsInDescendingOrderOfSizeFillBothWorkers() {
    assertThat(runJobs(500, 500, 400, 300, 300)).containsExactly(500, 500, 400, 300, 300);
  }

  /** Returns the elements of {@code cpuMillisByJob} whose job has a healthy task at the end. */
  private List<Integer> runJobs(int... cpuMillisByJob) {
    fleet.addWorkers(2, 1_000, "dc1");
    for (int index = 0; index < cpuMillisByJob.length; index++) {
      fleet.runJob(createSpec("job-" + index, 1, cpuMillisByJob[index]));
    }
    List<Integer> runningCpuMillis = new ArrayList<>();
    for (int index = 0; index < cpuMillisByJob.length; index++) {
      if (!fleet.getHealthyIndexes("job-" + index).isEmpty()) {
        runningCpuMillis.add(cpuMillisByJob[index]);
      }
    }
    return runningCpuMillis;
  }
}
