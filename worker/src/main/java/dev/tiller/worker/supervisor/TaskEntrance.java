package dev.tiller.worker.supervisor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Starts further processes in the namespaces and the cgroup of a task's {@code main} command. */
record TaskEntrance(TaskContext task, TaskProcesses.Step main, Sandbox sandbox, TaskCgroup cgroup) {

  /** Starts the health check, with both of its streams as the process's standard output. */
  Process startCheck(String timeoutSeconds) throws IOException {
    Path input = task.getSandboxDirectory(main.command()).resolve("check");
    return startProcess(input, sandbox.createCheckCommand(timeoutSeconds), /* mergeOutput= */ true);
  }

  Process startCommand(List<String> arguments) throws IOException {
    Path input = Files.createTempFile(task.getSandboxDirectory(main.command()), "exec-", "");
    Process process =
        startProcess(input, sandbox.prepareExec(arguments, input), /* mergeOutput= */ false);
    var _ = process.onExit().thenRun(() -> input.toFile().delete());
    return process;
  }

  /** The process waits for one line, so that it forks nothing before it is in the cgroup. */
  private Process startProcess(Path input, List<String> command, boolean mergeOutput)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    Collections.addAll(arguments, "/bin/sh", "-c", "read -r _ && exec \"$@\" 3<&0 <\"$0\"");
    arguments.add(input.toString());
    Collections.addAll(arguments, "nsenter", "--target=" + main.process().getInitPid());
    Collections.addAll(arguments, "--pid", "--mount", "--ipc");
    if (task.hasOwnNetwork()) {
      arguments.add("--net");
    }
    arguments.addAll(command);
    Process process = new ProcessBuilder(arguments).redirectErrorStream(mergeOutput).start();
    try {
      CommandProcess.shareOutputPipes(process.pid());
      cgroup.addProcess(process.pid());
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    } catch (IOException failure) {
      process.destroyForcibly();
      throw failure;
    }
    return process;
  }
}
