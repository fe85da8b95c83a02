package dev.tiller.worker.supervisor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Starts further processes in the namespaces and the cgroup of a task's {@code main} command. */
record TaskEntrance(
    TaskContext task,
    TaskProcesses.Step main,
    Sandbox sandbox,
    TaskCgroup cgroup,
    Set<Process> runningProcesses) {
  private static final AtomicLong lastExecId = new AtomicLong();

  TaskEntrance(TaskContext task, TaskProcesses.Step main, Sandbox sandbox, TaskCgroup cgroup) {
    this(task, main, sandbox, cgroup, ConcurrentHashMap.newKeySet());
  }

  /** Starts the health check, with both of its streams as the process's standard output. */
  Process startCheck() throws IOException {
    Path input = task.getSandboxDirectory(main.command()).resolve("check");
    long execId = lastExecId.incrementAndGet();
    return startProcess(input, sandbox.createCheckCommand(execId), execId, /* mergeOutput= */ true);
  }

  /** They exit after the main command, and the cgroup cannot be deleted until then. */
  void waitForExits() {
    runningProcesses.forEach(process -> process.onExit().join());
  }

  Process startCommand(List<String> arguments) throws IOException {
    Path input = Files.createTempFile(task.getSandboxDirectory(main.command()), "exec-", "");
    long execId = lastExecId.incrementAndGet();
    Process process =
        startProcess(
            input, sandbox.prepareExec(arguments, input, execId), execId, /* mergeOutput= */ false);
    var _ = process.onExit().thenRun(() -> input.toFile().delete());
    return process;
  }

  /** The process waits for one line, so that it forks nothing before it is in the cgroup. */
  private Process startProcess(Path input, List<String> command, long execId, boolean mergeOutput)
      throws IOException {
    // The PID that names the namespaces may then be reused.
    if (main.process().hasProgramExited()) {
      throw new IOException("task %d is not running".formatted(task.getId()));
    }
    List<String> arguments = new ArrayList<>();
    Collections.addAll(arguments, "/bin/sh", "-c", "read -r _ && exec \"$@\" 3<&0 <\"$0\"");
    arguments.add(input.toString());
    Collections.addAll(arguments, "nsenter", "--target=" + main.process().getInitPid());
    Collections.addAll(arguments, "--no-fork", "--pid", "--mount", "--ipc");
    if (task.hasOwnNetwork()) {
      arguments.add("--net");
    }
    // A process group spans PID namespaces, so "kill 0" would reach the supervisor's.
    Collections.addAll(
        arguments, "/bin/sh", "-c", CommandProcess.FORK_SCRIPT, "tiller-enter", "setsid");
    arguments.addAll(ProcessLimits.limitCommand(task.settings(), command));
    Process process = new ProcessBuilder(arguments).redirectErrorStream(mergeOutput).start();
    try {
      CommandProcess.shareOutputPipes(process.pid());
      // The command may reopen its input as /dev/stdin.
      Files.setAttribute(Path.of("/proc/" + process.pid() + "/fd/0"), "unix:mode", 0644);
      cgroup.addProcess(process.pid());
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    } catch (IOException failure) {
      process.getOutputStream().close();
      throw failure;
    }
    runningProcesses.add(process);
    var _ = process.onExit().thenRun(() -> runningProcesses.remove(process));
    return sandbox instanceof ContainerSandbox
        ? ContainerExec.watchProcess(
            process,
            Path.of(
                "/proc",
                "" + main.process().getInitPid(),
                "root",
                ContainerSandbox.getExecLog(execId)))
        : process;
  }
}
