package dev.tiller.worker.supervisor.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.protocol.wire.UsageSample;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.wire.CgroupSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageHistoryTest {
  private final UsageHistory history = new UsageHistory(UsageReport.getDefaultInstance(), 0);

  @Test
  void historyIsBoundedAndTheCurrentRateSpansAtLeastTwoSeconds() {
    for (long time = 5000; time <= 500_000; time += 5000) {
      history.setLatest(UsageSample.newBuilder().setTimeMs(time));
      history.retainLatest();
    }

    history.setLatest(UsageSample.newBuilder().setTimeMs(501_999));
    assertThat(history.createReport(false, 0).getSamplesList())
        .map(UsageSample::getTimeMs)
        .containsExactly(495_000L, 501_999L);
    history.setLatest(UsageSample.newBuilder().setTimeMs(502_000));
    assertThat(history.createReport(false, 1).getSamplesList())
        .map(UsageSample::getTimeMs)
        .containsExactly(500_001L, 502_001L);
    assertThat(history.createReport(true, 0).getSamples(0).getTimeMs()).isEqualTo(200_000);
  }

  @Test
  void version2WithoutAPeakFileGetsThePeakOfItsSamples(@TempDir Path directory) throws IOException {
    Path cgroup = Files.createDirectory(directory.resolve("task-1"));
    String prefix = directory + "/task-";
    var settings =
        CgroupSettings.newBuilder()
            .setVersion(2)
            .setCpuPrefix(prefix)
            .setMemoryPrefix(prefix)
            .build();
    var reader = new UsageReader(new TaskCgroup(settings, 1), List::of);
    Files.writeString(
        cgroup.resolve("cpu.stat"),
        "usage_usec 900\nuser_usec 5\nnr_periods 55\nnr_throttled 54\nthrottled_usec 70\n");
    Files.writeString(cgroup.resolve("memory.stat"), "anon 1\ninactive_file 100\nactive_file 2\n");
    Files.writeString(cgroup.resolve("memory.events"), "oom 3\noom_kill 2\n");
    for (String bytes : List.of("5100\n", "1100\n")) {
      Files.writeString(cgroup.resolve("memory.current"), bytes);
      history.setLatest(reader.readSample());
    }

    assertThat(history.createReport(false, 0).getSamples(1))
        .isEqualTo(
            UsageSample.newBuilder()
                .setCpuMicros(900)
                .setPeriodCount(55)
                .setThrottledPeriodCount(54)
                .setThrottledMicros(70)
                .setMemoryBytes(1000)
                .setPeakMemoryBytes(5000)
                .setOutOfMemoryKillCount(2)
                .build());
  }
}
