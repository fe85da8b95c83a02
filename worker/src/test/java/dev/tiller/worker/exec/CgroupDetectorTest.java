package dev.tiller.worker.exec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Resources;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses ordinary files in the layout of cgroup version 2. */
final class CgroupDetectorTest {
  private static final String PID = Long.toString(ProcessHandle.current().pid());

  @TempDir Path root;

  @Test
  void agentThatIsAloneMovesToAChildAndEnablesControllers() throws IOException {
    CgroupSettings settings = detectCgroups("unit", PID + "\n");
    new TaskCgroup(settings, 7)
        .create(Resources.newBuilder().setCpuMillis(500).setMemoryMib(2).build(), 0);

    assertThat(root.resolve("unit/tiller-agent/cgroup.procs")).hasContent(PID);
    assertThat(root.resolve("unit/cgroup.subtree_control")).hasContent("+cpu +memory +pids");
    assertThat(root.resolve("unit/t-7/cpu.max")).hasContent("50000 100000");
    assertThat(root.resolve("unit/t-7/memory.max")).hasContent("2097152");
    assertThat(root.resolve("unit/t-7/pids.max")).hasContent("4096");
  }

  @Test
  void tasksShareAParentThatLimitsTheirProcesses() throws IOException {
    CgroupSettings settings =
        detectCgroups("unit", PID + "\n").toBuilder().setTotalProcessLimit(6000).build();

    new TaskCgroup(settings, 7).create(Resources.newBuilder().setMemoryMib(2).build(), 0);

    assertThat(root.resolve("unit/t-all/pids.max")).hasContent("6000");
    assertThat(root.resolve("unit/t-all/cgroup.subtree_control")).hasContent("+cpu +memory +pids");
    assertThat(root.resolve("unit/t-all/7/memory.max")).hasContent("2097152");
    assertThat(root.resolve("unit/t-all/7/pids.max")).hasContent("4096");
  }

  @Test
  void restartedAgentUsesTheSameParent() throws IOException {
    assertThat(detectCgroups("unit/tiller-agent", "1\n" + PID + "\n").getCpuPrefix())
        .isEqualTo(root.resolve("unit/t-").toString());
  }

  /** With controllers enabled in it, systemd 252 cannot start the service again. */
  @Test
  void cgroupOfAServiceIsLeftAlone() throws IOException {
    assertThat(detectCgroups("tiller-worker.service", PID + "\n").getVersion()).isZero();
    assertThat(root.resolve("tiller-worker.service/cgroup.subtree_control")).doesNotExist();
  }

  @Test
  void cgroupThatIsNotMountedIsUnusable() throws IOException {
    Path membership = Files.writeString(root.resolve("membership"), "0::/absent\n");

    assertThat(
            new CgroupDetector(root, membership, Set.of(Long.valueOf(PID)))
                .detectCgroups("t-")
                .getVersion())
        .isZero();
  }

  private CgroupSettings detectCgroups(String cgroup, String processes) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve(cgroup)).resolve("cgroup.procs"), processes);
    Path membership = Files.writeString(root.resolve("membership"), "0::/" + cgroup + "\n");
    return new CgroupDetector(root, membership, Set.of(Long.valueOf(PID))).detectCgroups("t-");
  }
}
