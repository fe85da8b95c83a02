package dev.tiller.worker.supervisor;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.InlineFile;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskFilesTest {
  @Test
  void collectorDeletesTheRenderedFilesThatAKilledSupervisorLeft(@TempDir Path root)
      throws IOException {
    TaskLaunch.Builder launch = createLaunch(1);
    launch
        .getTemplateBuilder()
        .addFiles(InlineFile.newBuilder().setPath("plain"))
        .addFiles(InlineFile.newBuilder().setPath("linked/key").setTemplate(true))
        .addFiles(InlineFile.newBuilder().setPath("rendered").setTemplate(true));
    var task =
        new TaskContext(
            launch.build(),
            ExecSettings.newBuilder().setRootless(true).build(),
            WorkerDirectory.create(root));
    new TaskFiles(task, new UserIds(0, 0)).createWorkDirectory();
    Path outside = Files.writeString(root.resolve("key"), "outside");
    Directories.deleteTree(task.getWorkDirectory().resolve("linked"));
    Files.createSymbolicLink(task.getWorkDirectory().resolve("linked"), root);

    new TaskDirectoryCollector(task.directory()).deleteOldDirectories(Instant.now());

    assertThat(task.getWorkDirectory().toFile().list())
        .containsExactlyInAnyOrder("plain", "linked");
    assertThat(outside).exists();
  }

  @Test
  void renderedFilesAreDeletedBelowALinkedTasksDirectory(@TempDir Path root) throws IOException {
    Files.createSymbolicLink(root.resolve("tasks"), Files.createDirectory(root.resolve("disk")));
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(InlineFile.newBuilder().setPath("key").setTemplate(true));
    var task =
        new TaskContext(
            launch.build(),
            ExecSettings.newBuilder().setRootless(true).build(),
            WorkerDirectory.create(root));
    new TaskFiles(task, new UserIds(0, 0)).createWorkDirectory();

    RenderedFiles.deleteFiles(task.directory(), 1);

    assertThat(task.getWorkDirectory()).isEmptyDirectory();
  }

  @Test
  void insertedVariablesAreBounded(@TempDir Path root) throws IOException {
    var task =
        new TaskContext(
            addVariable(createLaunch(1), "LARGE", "x".repeat(1 << 19)).build(),
            ExecSettings.newBuilder().setRootless(true).build(),
            new WorkerDirectory(root));
    var files = new TaskFiles(task, new UserIds(0, 0));
    files.createWorkDirectory();
    String placeholder = EnvFile.createPlaceholder(EnvFile.VARIABLE_KEY_PREFIX + "LARGE");
    InlineFile.Builder file = InlineFile.newBuilder().setPath("a").setReadsVariables(true);

    files.replaceFile(file.setContent(placeholder.repeat(2)).build());

    assertThatIOException()
        .isThrownBy(() -> files.replaceFile(file.setContent(placeholder.repeat(3)).build()))
        .withMessageContaining("template a: the inserted variables total more than");
    assertThat(task.getWorkDirectory().resolve("a")).hasSize(1 << 20);
  }

  @Test
  void replacementDoesNotWaitForAFifoInPlaceOfItsDirectory(@TempDir Path root) throws IOException {
    var task =
        new TaskContext(
            createLaunch(1).build(),
            ExecSettings.newBuilder().setRootless(true).build(),
            new WorkerDirectory(root));
    var files = new TaskFiles(task, new UserIds(0, 0));
    files.createWorkDirectory();
    Programs.runProgram(List.of("mkfifo", "" + task.getWorkDirectory().resolve("conf")));
    InlineFile file = InlineFile.newBuilder().setPath("conf/app").build();

    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> assertThatIOException().isThrownBy(() -> files.replaceFile(file)));
  }

  @Test
  void replacementFollowsNoLinkOfTheTask(@TempDir Path root) throws IOException {
    InlineFile file = InlineFile.newBuilder().setPath("conf/app").setContent("new").build();
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(file.toBuilder().setContent("old"));
    var task =
        new TaskContext(
            launch.build(),
            ExecSettings.newBuilder().setRootless(true).build(),
            new WorkerDirectory(root));
    var files = new TaskFiles(task, new UserIds(0, 0));
    files.createWorkDirectory();
    Path path = task.getWorkDirectory().resolve("conf/app");
    Path outside = Files.writeString(root.resolve("app"), "outside");

    Files.delete(path);
    Files.createSymbolicLink(path, outside);
    files.replaceFile(file);
    assertThat(path).hasContent("new");

    Directories.deleteTree(path.getParent());
    Files.createSymbolicLink(path.getParent(), root);
    assertThatIOException().isThrownBy(() -> files.replaceFile(file));
    assertThat(outside).hasContent("outside");
  }
}
