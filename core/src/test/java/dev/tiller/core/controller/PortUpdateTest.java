package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task's successor has other ports. The worker's own are 20000 to 20003. */
class PortUpdateTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("w0", 100, 1);
    spec.setCount(1);
  }

  /** {@code ports} are separated by spaces, and Tiller chooses those that are 0. */
  private void setPorts(String ports) {
    Resources.Builder resources =
        spec.getTaskBuilder().getResourcesBuilder().clearPortNames().clearStaticPorts();
    for (String port : Splitter.on(' ').split(ports)) {
      resources
          .addPortNames("p" + resources.getPortNamesCount())
          .addStaticPorts(Integer.parseInt(port));
    }
    if (resources.getStaticPortsList().stream().allMatch(port -> port == 0)) {
      resources.clearStaticPorts();
    }
  }

  @ParameterizedTest
  @CsvSource({"80, 80 0", "80, 81", "80 81, 81 80", "80 0, 0 80", "80, 0", "0, 80", "0, 0 0"})
  void changeOfPortsKeepsTheWorkerFromAWaitingJob(String oldPorts, String newPorts) {
    setPorts(oldPorts);
    job.runRelease("v1");
    fleet.runJob(createSpec("waiting", 1, 100));
    job.runSeconds(15);
    setPorts(newPorts);
    job.runRelease("v2");

    assertThat(job.listCommands()).containsExactly("v2");
    assertThat(
            job.getTask(0).getPortsList().stream()
                .map(port -> port >= 20_000 ? "0" : port.toString()))
        .containsExactlyElementsOf(Splitter.on(' ').split(newPorts));
  }

  /** N533. */
  @ParameterizedTest
  @CsvSource({"http, admin http", "admin http, http", "http zone, admin http"})
  void successorKeepsThePortOfEachName(String oldNames, String newNames) {
    int oldPort = runWithPortNames(oldNames);

    assertThat(runWithPortNames(newNames)).isEqualTo(oldPort);
    assertThat(job.getTask(0).getPortsList()).doesNotHaveDuplicates();
  }

  /** Returns the task's port with the name "http". */
  private int runWithPortNames(String names) {
    List<String> portNames = Splitter.on(' ').splitToList(names);
    spec.getTaskBuilder().getResourcesBuilder().clearPortNames().addAllPortNames(portNames);
    job.runRelease(names);
    return job.getTask(0).getPorts(portNames.indexOf("http"));
  }

  @Test
  void newJobDoesNotInheritTheStaticPortOfAPurgedOne() {
    setPorts("80");
    job.runRelease("v1");
    fixture.stopJob(NAME, true);
    setPorts("0");
    job.runRelease("v1");

    assertThat(job.getTask(0).getPorts(0)).isBetween(20_000, 20_003);
  }

  @Test
  void successorGetsAPortOfTheWorkersNewRange() {
    setPorts("0");
    job.runRelease("v1");
    fleet.submitRegistration(fleet.getWorker(0).info().toBuilder().setFirstPort(30_000));
    job.runRelease("v2");

    assertThat(job.getTask(0).getPorts(0)).isBetween(30_000, 30_003);
  }

  @Test
  void successorsInOneWriteGetDistinctPorts() {
    spec.setCount(2).getUpdateBuilder().setMaxParallel(0);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(10);
    setPorts("0");
    job.runRelease("v1");
    setPorts("80");
    job.runRelease("v2");

    assertThat(fixture.getTasks(NAME)).flatMap(Task::getPortsList).containsExactly(80);
  }
}
