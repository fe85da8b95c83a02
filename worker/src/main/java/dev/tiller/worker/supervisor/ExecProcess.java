package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import dev.tiller.worker.wire.ExecSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes of one task. Its own thread does all disk I/O, so that neither a slow disk nor a
 * burst of starts delays the event loop that enforces leases.
 */
final class ExecProcess implements TaskProcess {
  private record Exit(StopReason reason, int exitCode, String detail) {}

  private static final Logger logger = LoggerFactory.getLogger(ExecProcess.class);
  private static final int THREAD_STACK_BYTES = 256 << 10;
  private static final int MAX_DETAIL_BYTES = 300;
  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private final TaskLaunch launch;
  private final ExecSettings settings;
  private final WorkerDirectory directory;
  private final TaskDirectoryCollector collector;
  private final Executor loop;
  private final ProcessListener listener;
  private final TaskSandbox sandbox;
  private final TaskCgroup cgroup;

  // Guarded by this. init and control are null until the command is allowed to start.
  private @Nullable ProcessHandle init;
  private @Nullable OutputStream control;
  private boolean cancelled;

  ExecProcess(
      TaskLaunch launch,
      ExecSettings settings,
      WorkerDirectory directory,
      TaskDirectoryCollector collector,
      Executor loop,
      ProcessListener listener) {
    this.launch = launch;
    this.settings = settings;
    this.directory = directory;
    this.collector = collector;
    this.loop = loop;
    this.listener = listener;
    this.sandbox = new TaskSandbox(launch, settings, directory);
    this.cgroup = new TaskCgroup(settings.getCgroups(), launch.getTaskId());
  }

  @Override
  public void start() {
    startThread(this::runTask);
  }

  @Override
  public synchronized void sendStopSignal(StopReason reason) {
    cancelled = true;
    if (control != null) {
      try {
        writeControlLine(control);
      } catch (IOException e) {
        logger.debug("task {} exited before its stop signal", launch.getTaskId(), e);
      }
    }
  }

  @Override
  public synchronized void killProcess(StopReason reason) {
    cancelled = true;
    if (init != null) {
      init.destroyForcibly();
    }
  }

  @Override
  public synchronized void checkHealth(HealthListener healthListener) {
    long initPid = init == null ? 0 : init.pid();
    Thread.startVirtualThread(() -> {
      String failure = findHealthFailure(initPid);
      loop.execute(
          () -> healthListener.onHealthChecked(failure == null, failure == null ? "" : failure));
    });
  }

  private @Nullable String findHealthFailure(long initPid) {
    var probe = new HealthProbe(launch, settings.getWorkerAddress(), sandbox, cgroup);
    var check =
        new FutureTask<Boolean>(() -> {
          probe.runCheck(initPid);
          return true;
        });
    Thread.startVirtualThread(check);
    int timeoutMs = launch.getTemplate().getHealthCheck().getTimeoutMs();
    try {
      check.get(timeoutMs, MILLISECONDS);
      return null;
    } catch (ExecutionException e) {
      return describeError(e.getCause() == null ? e : e.getCause());
    } catch (TimeoutException | InterruptedException e) {
      // An interrupt closes the socket of a virtual thread.
      check.cancel(true);
      return "no result within %s ms".formatted(timeoutMs);
    }
  }

  private void runTask() {
    collector.retainDirectory(launch.getTaskId());
    Exit exit;
    try {
      sandbox.createFiles();
      cgroup.create(launch.getTemplate().getResources());
      exit = superviseProcess(new ProcessBuilder(sandbox.createInitCommand()).start());
    } catch (IOException | RuntimeException e) {
      exit = new Exit(StopReason.START_FAILED, 0, describeError(e));
    }
    cgroup.deleteDirectories();
    collector.releaseDirectory(launch.getTaskId());
    Exit result = exit;
    loop.execute(() -> listener.onExited(result.reason(), result.exitCode(), result.detail()));
  }

  /** Returns or throws only after the task's PID namespace is empty. */
  private Exit superviseProcess(Process process) throws IOException {
    Thread stderrCopier = startThread(() -> copyOutput(process.getErrorStream(), true));
    boolean started = false;
    try {
      Long initPid = Longs.tryParse(readLine(process.getInputStream()));
      if (initPid != null) {
        cgroup.addProcess(initPid);
        started = allowStart(process, initPid) && process.getInputStream().read() >= 0;
      }
      if (initPid != null && started) {
        loop.execute(listener::onStarted);
        // The task ends when PID 1 acts on SIGKILL. Before Linux 6.18, a throttled process cannot.
        cgroup.exemptProcess(initPid);
        copyOutput(process.getInputStream(), false);
      }
    } finally {
      if (!started) {
        closeControl(process);
      }
      process.onExit().join();
      Uninterruptibles.joinUninterruptibly(stderrCopier);
    }
    return classifyExit(started, process.exitValue());
  }

  private synchronized boolean allowStart(Process process, long initPid) throws IOException {
    init = cancelled ? null : ProcessHandle.of(initPid).orElse(null);
    if (init == null) {
      return false;
    }
    control = process.getOutputStream();
    writeControlLine(control);
    return true;
  }

  /** task-init.sh exits when it reads the end of its input in place of the start line. */
  private void closeControl(Process process) {
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      logger.debug("task {} exited before its start", launch.getTaskId(), e);
    }
  }

  private Exit classifyExit(boolean started, int exitCode) throws IOException {
    if (started && exitCode == 0) {
      return new Exit(StopReason.COMPLETED, 0, "");
    }
    if (cgroup.hasOutOfMemoryKill()) {
      int memoryMib = launch.getTemplate().getResources().getMemoryMib();
      return new Exit(
          StopReason.OUT_OF_MEMORY, exitCode, "exceeded its memory limit of " + memoryMib + " MiB");
    }
    if (!started) {
      TaskLog stderr = directory.getTaskLog(launch.getTaskId(), true);
      String message = stderr.readChunk(0, MAX_DETAIL_BYTES).data().toStringUtf8().strip();
      return new Exit(StopReason.START_FAILED, exitCode, message);
    }
    int signal = exitCode - SIGNAL_EXIT_CODE_BASE;
    return new Exit(
        StopReason.FAILED, exitCode, signal > 0 && signal < 32 ? "killed by signal " + signal : "");
  }

  private void copyOutput(InputStream input, boolean stderr) {
    try {
      directory
          .getTaskLog(launch.getTaskId(), stderr)
          .copyFrom(input, settings.getLogSegmentBytes(), settings.getLogSegmentCount());
    } catch (IOException e) {
      logger.warn("cannot read the output of task {}: {}", launch.getTaskId(), e.toString());
    }
  }

  private Thread startThread(Runnable action) {
    return Thread.ofPlatform()
        .daemon()
        .name("task-" + launch.getTaskId())
        .stackSize(THREAD_STACK_BYTES)
        .start(action);
  }

  private static void writeControlLine(OutputStream control) throws IOException {
    control.write('\n');
    control.flush();
  }

  private static String readLine(InputStream input) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = input.read(); next >= 0 && next != '\n'; next = input.read()) {
      line.write(next);
    }
    return line.toString(US_ASCII);
  }

  /** The message of a subclass, such as NoSuchFileException, is often a bare path. */
  private static String describeError(Throwable error) {
    return error.getClass() == IOException.class
        ? String.valueOf(error.getMessage())
        : error.getClass().getSimpleName() + ": " + error.getMessage();
  }
}
