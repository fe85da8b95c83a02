package dev.tiller.worker.supervisor.exec;

import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.CommandProcess;
import dev.tiller.worker.supervisor.process.ProcessLimits;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.supervisor.process.TaskProcesses;
import dev.tiller.worker.supervisor.sandbox.ContainerSandbox;
import dev.tiller.worker.supervisor.sandbox.HostSandbox;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts further processes in the namespaces and the cgroup of a task's {@code main} command. */
public record ExecLauncher(
    TaskContext task,
    TaskProcesses.Step main,
    Sandbox sandbox,
    TaskCgroup cgroup,
    Set<Process> runningProcesses) {
  private static final Logger logger = LoggerFactory.getLogger(ExecLauncher.class);
  private static final AtomicLong lastExecId = new AtomicLong();

  /** Leaves a reader of its standard input, which task-init.sh inherits. */
  private static final List<String> DISCARD_COMMAND =
      List.of("/bin/sh", "-c", "exec 3<&0 >/dev/null 2>&1; cat <&3 &");

  /** The first terminal that a session's leader opens becomes its controlling terminal. */
  private static final String TERMINAL_SCRIPT = "exec \"$@\" 3<>\"$0\" >&3 2>&3";

  public ExecLauncher(
      TaskContext task, TaskProcesses.Step main, Sandbox sandbox, TaskCgroup cgroup) {
    this(task, main, sandbox, cgroup, ConcurrentHashMap.newKeySet());
  }

  EnteredCommand startCheck() throws IOException {
    Path input = task.getSandboxDirectory(main.command()).resolve("check");
    long execId = lastExecId.incrementAndGet();
    // A container's streams stay separate, since each ends with an OutputMarker.
    boolean mergeOutput = sandbox instanceof HostSandbox;
    return startProcess(input, sandbox.createCheckCommand(execId), execId, mergeOutput);
  }

  /** They exit after the main command, and the cgroup cannot be deleted until then. */
  public void waitForExits() {
    runningProcesses.forEach(process -> process.onExit().join());
  }

  EnteredCommand startCommand(List<String> arguments, @Nullable TerminalSize terminalSize)
      throws IOException {
    Path input = Files.createTempFile(task.getSandboxDirectory(main.command()), "exec-", "");
    long execId = lastExecId.incrementAndGet();
    EnteredCommand command =
        terminalSize == null
            ? startProcess(
                input,
                sandbox.prepareExec(arguments, input, execId),
                execId,
                /* mergeOutput= */ false)
            : startInTerminal(
                input, sandbox.prepareTerminalExec(arguments, input, terminalSize), terminalSize);
    var _ = command.getShell().onExit().thenRun(() -> input.toFile().delete());
    return command;
  }

  /** In a container the terminal is that of runc, which relays it to one of the container's. */
  private EnteredCommand startInTerminal(Path input, List<String> command, TerminalSize size)
      throws IOException {
    // The program may have changed its own root directory, but not that of task-init.sh.
    Path root = Path.of("/proc", "" + main.process().getInitPid(), "root");
    boolean isInContainer = sandbox instanceof ContainerSandbox;
    var terminal = new PseudoTerminal(root);
    try {
      terminal.setSize(size);
      if (isInContainer) {
        terminal.makeInputRaw();
      } else {
        sandbox
            .getHostIds()
            .changeOwner(task.settings(), Path.of("" + root + terminal.getSlavePath()));
      }
      List<String> wrapped =
          new ArrayList<>(List.of("/bin/sh", "-c", TERMINAL_SCRIPT, "" + terminal.getSlavePath()));
      wrapped.addAll(command);
      Process shell = createShell(input, wrapped, /* mergeOutput= */ false);
      allowStart(shell);
      shell.getOutputStream().close();
      return new TerminalExec(shell, terminal, isInContainer);
    } catch (IOException | RuntimeException failure) {
      terminal.closeMaster();
      throw failure;
    }
  }

  private EnteredCommand startProcess(
      Path input, List<String> command, long execId, boolean mergeOutput) throws IOException {
    Process shell = createShell(input, command, mergeOutput);
    if (sandbox instanceof ContainerSandbox) {
      allowStart(shell);
      Path log =
          Path.of(
              "/proc",
              "" + main.process().getInitPid(),
              "root",
              ContainerSandbox.getExecLog(execId));
      var exec = new ContainerExec(shell, log, this::discardOutput);
      exec.startPolling();
      return exec;
    }
    HostExec exec = null;
    try {
      exec = new HostExec(shell, mergeOutput, this::discardOutput);
      allowStart(shell);
      return exec;
    } catch (IOException failure) {
      shell.getOutputStream().close();
      if (exec != null) {
        exec.closeOutput();
      }
      throw failure;
    }
  }

  /**
   * Closes {@code pipe}. If a background process can still write to it, a process of the task reads
   * it from now on, so that the task's own limits bound what that costs.
   */
  private void discardOutput(PipeHandle pipe) {
    CompletableFuture<?> handover = CompletableFuture.completedFuture(true);
    try {
      if (pipe.hasWriter()) {
        Process shell = createShell(pipe.getPath(), DISCARD_COMMAND, /* mergeOutput= */ true);
        allowStart(shell);
        handover = shell.onExit();
      }
    } catch (IOException e) {
      logger.debug("a background process of task {} loses its output pipe", task.getId(), e);
    } finally {
      var _ = handover.thenRun(pipe::closePipe);
    }
  }

  /** The process waits for one line, so that it forks nothing before it is in the cgroup. */
  private Process createShell(Path input, List<String> command, boolean mergeOutput)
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
    return new ProcessBuilder(arguments).redirectErrorStream(mergeOutput).start();
  }

  private void allowStart(Process shell) throws IOException {
    try {
      CommandProcess.shareOutputPipes(shell.pid());
      // The command may reopen its input as /dev/stdin.
      Files.setAttribute(Path.of("/proc/" + shell.pid() + "/fd/0"), "unix:mode", 0644);
      cgroup.addProcess(shell.pid());
      shell.getOutputStream().write('\n');
      shell.getOutputStream().flush();
    } catch (IOException failure) {
      shell.getOutputStream().close();
      throw failure;
    }
    runningProcesses.add(shell);
    var _ = shell.onExit().thenRun(() -> runningProcesses.remove(shell));
  }
}
