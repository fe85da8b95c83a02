package dev.tiller.worker.supervisor;

import static dev.tiller.worker.supervisor.TaskDirectoryCollector.MAX_AGE;
import static dev.tiller.worker.supervisor.TaskDirectoryCollector.MAX_ENDED_TASK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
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
  void deletesSixThousandNestedDirectories(@TempDir Path root) throws IOException {
    var directory = new WorkerDirectory(root);
    Path work = Files.createDirectories(directory.getWorkDirectory(1));
    Programs.runProgram(List.of("mkdir", "-p", work + "/d".repeat(6000)));

    new TaskDirectoryCollector(directory).deleteOldDirectories(Instant.MAX);

    assertThat(directory.getTaskDirectory(1)).doesNotExist();
  }
}
