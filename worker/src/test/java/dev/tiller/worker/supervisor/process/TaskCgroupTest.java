package dev.tiller.worker.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Resources;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskCgroupTest {
  @ParameterizedTest
  @CsvSource({
    "1, 100, 0, 10000, default",
    "1, 100, 500, 50000, 102",
    "1, 4000, 0, 400000, 4096",
    "1, 1, -1, -1, 2",
    "2, 100, 0, 10000 100000, default",
    "2, 500, -1, max 100000, 50",
    "2, 200000, 0, 20000000 100000, 10000"
  })
  void limitSetsTheQuotaAndReservationTheWeight(
      int version,
      int cpuMillis,
      int limitMillis,
      String expectedQuota,
      String expectedWeight,
      @TempDir Path directory)
      throws IOException {
    String prefix = directory + "/task-";
    var settings =
        CgroupSettings.newBuilder()
            .setVersion(version)
            .setCpuPrefix(prefix)
            .setMemoryPrefix(prefix)
            .build();
    var cgroup = new TaskCgroup(settings, 1);

    cgroup.create(
        Resources.newBuilder().setCpuMillis(cpuMillis).setCpuLimitMillis(limitMillis).build(), 0);

    assertThat(cgroup.resolveFile(version == 1 ? "cpu.cfs_quota_us" : "cpu.max"))
        .hasContent(expectedQuota);
    Path weight = cgroup.resolveFile(version == 1 ? "cpu.shares" : "cpu.weight");
    assertThat(Files.exists(weight) ? Files.readString(weight) : "default")
        .isEqualTo(expectedWeight);
  }
}
