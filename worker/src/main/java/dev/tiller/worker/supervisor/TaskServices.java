package dev.tiller.worker.supervisor;

import dev.tiller.worker.supervisor.artifacts.DownloadCache;
import dev.tiller.worker.supervisor.artifacts.UnpackerRuntime;
import dev.tiller.worker.supervisor.exec.ExecSessions;
import dev.tiller.worker.supervisor.logs.TaskSecrets;
import dev.tiller.worker.supervisor.process.ProcessBudget;
import dev.tiller.worker.supervisor.process.StartQueue;
import dev.tiller.worker.supervisor.sandbox.HiddenPathMonitor;
import dev.tiller.worker.supervisor.usage.UsageMonitor;
import dev.tiller.worker.supervisor.volumes.HostVolumeProbes;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * What the tasks of one supervisor share.
 *
 * @param blockingExecutor runs what would occupy the carrier of a virtual thread
 */
public record TaskServices(
    Executor loop,
    Executor blockingExecutor,
    Executor fileWriteExecutor,
    StartQueue startQueue,
    HostVolumeProbes hostVolumeProbes,
    HiddenPathMonitor hiddenPaths,
    WorkerAddress workerAddress,
    ProcessBudget processBudget,
    TaskDirectoryCollector collector,
    DownloadCache downloadCache,
    UnpackerRuntime unpackerRuntime,
    ExecSessions execSessions,
    UsageMonitor usageMonitor,
    TaskSecrets secrets) {
  /** Each holds an encoded copy of the file that it writes. */
  private static final int FILE_WRITER_COUNT = 4;

  static TaskServices create(Executor loop, WorkerDirectory directory) {
    Executor blockingExecutor =
        new BlockingExecutor(Thread.ofPlatform().daemon().name("task-io").factory());
    var hiddenPaths = new HiddenPathMonitor(blockingExecutor);
    hiddenPaths.startPolling();
    return new TaskServices(
        loop,
        blockingExecutor,
        Executors.newFixedThreadPool(
            FILE_WRITER_COUNT, Thread.ofPlatform().daemon().name("file-writer").factory()),
        new StartQueue(),
        new HostVolumeProbes(blockingExecutor),
        hiddenPaths,
        new WorkerAddress(),
        new ProcessBudget(),
        new TaskDirectoryCollector(directory),
        new DownloadCache(directory.getCacheDirectory(), blockingExecutor),
        new UnpackerRuntime(directory),
        new ExecSessions(blockingExecutor),
        UsageMonitor.start(blockingExecutor),
        new TaskSecrets());
  }
}
