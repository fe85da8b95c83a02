package dev.tiller.server.jvm;

/**
 * Counters of one thread and its process. Only the difference of two readings has a meaning.
 *
 * @param idleNanos the thread's time without a task
 * @param cpuNanos the thread's CPU time
 * @param pauseNanos the time for which the garbage collector has stopped the process
 * @param nanosPerProcessor the CPU time of the process, divided by its number of processors
 */
public record ThreadTimes(
    long nowNanos, long idleNanos, long cpuNanos, long pauseNanos, long nanosPerProcessor) {}
