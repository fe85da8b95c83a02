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
    TaskDirectoryCollector collector) {
  static TaskServices create(Executor loop, WorkerDirectory directory) {
    return new TaskServices(
        loop,
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-io").factory()),
        new StartQueue(),
        new TaskDirectoryCollector(directory));
  }
}
