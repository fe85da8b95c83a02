package dev.tiller.bench.report;

/** The CPU time of one thread of a local process, such as "replica" of "server-1". */
public record ThreadUsage(String process, String thread, long cpuMillis) {}
