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

  /** Changes every file once the task has created "started", and returns the task's output. */
  private static String runWithUpdate(TaskLaunch.Builder launch) throws Exception {
    long taskId = launch.getTaskId();
    List<InlineFile> files = launch.getTemplate().getFilesList();
    TaskInputs.Builder inputs = TaskInputs.newBuilder().addTaskIds(taskId).addAllFiles(files);
    worker.gateway.launchTask(launch);
    worker.gateway.sendInputs(inputs.setSequence(1));
    Path startedFile =
        worker.dataDirectory.resolve(Path.of("tasks", "" + taskId, "work", "started"));
    waitUntil("the task's start", () -> Files.exists(startedFile));

    inputs.getFilesBuilderList().forEach(file -> file.setContent("new"));
    worker.gateway.sendInputs(inputs.setSequence(2));

    worker.gateway.waitForEnd(taskId);
    return worker.gateway.readStdout(taskId);
  }

  private static InlineFile.Builder createFile(String path, String action) {
    return InlineFile.newBuilder().setPath(path).setTemplate(true).setOnChange(action);
  }
}
