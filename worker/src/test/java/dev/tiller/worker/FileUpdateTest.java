package dev.tiller.worker;

import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.InlineFile;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Linux;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A changed template reaches its task, whatever else that task waits for or has removed. */
final class FileUpdateTest {
  private static TestWorker worker;

  @BeforeAll
  static void startWorker(@TempDir Path directory) throws Exception {
    worker = new TestWorker(Linux.isRoot() ? User.ROOT : User.ORDINARY, directory, true);
  }

  @AfterAll
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
    }
  }

  @Test
  void fileWhoseChangeRestartsTheJobIsUpdatedDuringAnInitCommand() throws Exception {
    TaskLaunch.Builder launch = createLaunch(1, "cat", "conf");
    launch
        .getTemplateBuilder()
        .addFiles(createFile("conf", "restart"))
        .addInitCommands(
            createAuxiliaryCommand("wait", "touch started; until [ -s conf ]; do sleep .02; done"));

    assertThat(runWithUpdate(launch)).isEqualTo("new");
  }

  @Test
  void fileThatCannotBeWrittenDelaysNoOtherFileOrSignal() throws Exception {
    String script =
        "trap 'exec cat conf' HUP; rm -r keys; touch started; while :; do sleep .02; done";
    TaskLaunch.Builder launch = createLaunch(2, "sh", "-c", script);
    launch
        .getTemplateBuilder()
        .addFiles(createFile("keys/key", "SIGINT"))
        .addFiles(createFile("conf", "SIGHUP"));

    assertThat(runWithUpdate(launch)).isEqualTo("new");
  }

  /** HAProxy loses a signal that arrives during its previous reload. */
  @Test
  void signalsAreAtLeastASecondApart() throws Exception {
    String script =
        "trap 'cp conf copy; mv copy loaded' HUP; touch started; until grep -qs last loaded; do sleep .02; done";
    InlineFile.Builder file = createFile("conf", "SIGHUP");
    TaskLaunch.Builder launch = createLaunch(4, "sh", "-c", script);
    launch.getTemplateBuilder().addFiles(file);
    Path workDirectory = worker.dataDirectory.resolve(Path.of("tasks", "4", "work"));
    TaskInputs.Builder inputs = TaskInputs.newBuilder().addTaskIds(4);
    worker.gateway.launchTask(launch);
    worker.gateway.sendInputs(inputs.addFiles(file).setSequence(1));
    waitUntil("the task's start", () -> Files.exists(workDirectory.resolve("started")));
    // A task's first second delays its first signal anyway.
    Thread.sleep(1_000);

    long startNanos = System.nanoTime();
    worker.gateway.sendInputs(inputs.setFiles(0, file.setContent("first")).setSequence(2));
    waitUntil("the first signal", () -> Files.exists(workDirectory.resolve("loaded")));
    worker.gateway.sendInputs(inputs.setFiles(0, file.setContent("last")).setSequence(3));
    worker.gateway.waitForEnd(4);

    assertThat(System.nanoTime() - startNanos).isGreaterThan(1_000_000_000);
  }

  /** A reload would make HAProxy accept connections again. */
  @Test
  void taskGetsNoSignalAfterItsStopSignal() throws Exception {
    String script =
        "trap 'echo reloaded' HUP; trap 'touch stopping' TERM; touch started;"
            + " until grep -q new conf; do sleep .02; done; sleep 2; cat conf";
    TaskLaunch.Builder launch = createLaunch(3, "sh", "-c", script);
    launch.getTemplateBuilder().setStopTimeoutMs(120_000).addFiles(createFile("conf", "SIGHUP"));

    assertThat(runWithUpdate(launch, /* stopsTask= */ true)).isEqualTo("new");
  }

  private static String runWithUpdate(TaskLaunch.Builder launch) throws Exception {
    return runWithUpdate(launch, /* stopsTask= */ false);
  }

  /** Changes every file once the task has created "started", and returns the task's output. */
  private static String runWithUpdate(TaskLaunch.Builder launch, boolean stopsTask)
      throws Exception {
    long taskId = launch.getTaskId();
    List<InlineFile> files = launch.getTemplate().getFilesList();
    TaskInputs.Builder inputs = TaskInputs.newBuilder().addTaskIds(taskId).addAllFiles(files);
    worker.gateway.launchTask(launch);
    worker.gateway.sendInputs(inputs.setSequence(1));
    Path startedFile =
        worker.dataDirectory.resolve(Path.of("tasks", "" + taskId, "work", "started"));
    waitUntil("the task's start", () -> Files.exists(startedFile));
    if (stopsTask) {
      worker.gateway.stopTask(taskId);
      waitUntil("the stop signal", () -> Files.exists(startedFile.resolveSibling("stopping")));
    }

    inputs.getFilesBuilderList().forEach(file -> file.setContent("new"));
    worker.gateway.sendInputs(inputs.setSequence(2));

    worker.gateway.waitForEnd(taskId);
    return worker.gateway.readStdout(taskId);
  }

  private static InlineFile.Builder createFile(String path, String action) {
    return InlineFile.newBuilder().setPath(path).setTemplate(true).setOnChange(action);
  }
}
