package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.TaskDirectoryCollector.MAX_AGE;
import static dev.tiller.worker.supervisor.TaskDirectoryCollector.MAX_ENDED_TASK_COUNT;
import static dev.tiller.worker.supervisor.TaskDirectoryCollector.MAX_FAILED_TASK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskDirectoryCollectorTest {
  @Test
  void deletesEndedTasksByCountAndAgeAndFollowsNoLink(@TempDir Path root) throws IOException {
    var directory = new WorkerDirectory(root);
    var collector = new TaskDirectoryCollector(directory);
    Path key = Files.createFile(Files.createDirectory(directory.getTlsDirectory()).resolve("key"));
    Instant start = Instant.parse("2027-01-01T00:00:00Z");
    for (int taskId = 1; taskId <= MAX_ENDED_TASK_COUNT + 2; taskId++) {
      Path work = Files.createDirectories(directory.getWorkDirectory(taskId));
      Files.createSymbolicLink(work.resolve("link"), key.getParent());
      Files.setLastModifiedTime(work.getParent(), FileTime.from(start.plusSeconds(taskId)));
    }
    collector.retainDirectory(1);

    collector.deleteOldDirectories(start.plus(MAX_AGE));
    assertThat(directory.getTasksDirectory().toFile().list())
        .hasSize(MAX_ENDED_TASK_COUNT + 1)
        .doesNotContain("2");

    collector.deleteOldDirectories(start.plus(MAX_AGE).plusSeconds(1000));
    assertThat(directory.getTasksDirectory().toFile().list()).containsExactly("1");
    assertThat(key).exists();
  }

  @Test
  void failedTaskOutlastsSuccessesAndTheFailuresOfAnotherJob(@TempDir Path root)
      throws IOException {
    var directory = new WorkerDirectory(root);
    var collector = new TaskDirectoryCollector(directory);
    Instant start = Instant.parse("2027-01-01T00:00:00Z");
    int failedCount = MAX_FAILED_TASK_COUNT + 1;
    for (int taskId = 1; taskId <= failedCount + MAX_ENDED_TASK_COUNT + 1; taskId++) {
      Path taskDirectory = Files.createDirectories(directory.getTaskDirectory(taskId));
      if (taskId <= failedCount) {
        collector.markFailed(taskId, taskId == 1 ? "rare" : "frequent");
      }
      Files.setLastModifiedTime(taskDirectory, FileTime.from(start.plusSeconds(taskId)));
    }

    collector.deleteOldDirectories(start.plus(MAX_AGE));

    assertThat(directory.getTasksDirectory().toFile().list())
        .hasSize(MAX_FAILED_TASK_COUNT + MAX_ENDED_TASK_COUNT)
        .contains("1")
        .doesNotContain("2", Integer.toString(failedCount + 1));
  }

  @Test
  void taskOfAKilledSupervisorCountsAsJustEnded(@TempDir Path root) throws IOException {
    var directory = new WorkerDirectory(root);
    Files.createDirectories(directory.getSandboxesDirectory(1));
    Files.setLastModifiedTime(directory.getTaskDirectory(1), FileTime.from(Instant.EPOCH));

    new TaskDirectoryCollector(directory).deleteOldDirectories(Instant.now());

    assertThat(directory.getTaskDirectory(1)).isEmptyDirectory();
  }

  /** With a process for each directory, one thread deletes fewer than the others create. */
  @Test
  void deletesManyDirectoriesWithFewProcesses(@TempDir Path root) throws IOException {
    var directory = new WorkerDirectory(root);
    for (int taskId = 1; taskId <= 500; taskId++) {
      Files.createDirectories(directory.getWorkDirectory(taskId));
    }
    Path events = root.resolve("events.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.ProcessStart");
      recording.start();
      new TaskDirectoryCollector(directory).deleteOldDirectories(Instant.MAX);
      recording.dump(events);
    }

    assertThat(directory.getTasksDirectory()).isEmptyDirectory();
    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.getString("command").contains(root.toString()))
                .count())
        .isBetween(1L, 10L);
  }

  @Test
  void deletesSixThousandNestedDirectories(@TempDir Path root) throws IOException {
    var directory = new WorkerDirectory(root);
    Path work = Files.createDirectories(directory.getWorkDirectory(1));
    Programs.runProgram(List.of("mkdir", "-p", work + "/d".repeat(6000)));

    new TaskDirectoryCollector(directory).deleteOldDirectories(Instant.MAX);

    assertThat(directory.getTaskDirectory(1)).doesNotExist();
  }
}
