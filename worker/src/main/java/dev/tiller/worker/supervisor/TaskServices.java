package dev.tiller.worker.supervisor;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * What the tasks of one supervisor share.
 *
 * @param blockingExecutor runs what would occupy the carrier of a virtual thread
 */
record TaskServices(
    Executor loop,
    Executor blockingExecutor,
    StartQueue startQueue,
    TaskDirectoryCollector collector,
    DownloadCache downloadCache,
    ExecSessions execSessions) {
  static TaskServices create(Executor loop, WorkerDirectory directory) {
    Executor blockingExecutor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-io").factory());
    return new TaskServices(
        loop,
        blockingExecutor,
        new StartQueue(),
        new TaskDirectoryCollector(directory),
        new DownloadCache(directory.getCacheDirectory(), blockingExecutor),
        new ExecSessions(blockingExecutor));
  }
}
