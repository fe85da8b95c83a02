package dev.tiller.bench.check;

import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceJob;

/** Resources in use on one worker. */
record Usage(long cpu, long memoryMb) {
  static final Usage NONE = new Usage(0, 0);

  Usage addTasks(TraceJob job, int taskCount) {
    return new Usage(
        cpu + (long) taskCount * job.cpu(), memoryMb + (long) taskCount * job.memoryMb());
  }

  Usage max(Usage other) {
    return new Usage(Math.max(cpu, other.cpu), Math.max(memoryMb, other.memoryMb));
  }

  boolean fitsWorker(WorkerRecord worker) {
    return cpu <= worker.group().cpu() && memoryMb <= worker.group().memoryMb();
  }
}
