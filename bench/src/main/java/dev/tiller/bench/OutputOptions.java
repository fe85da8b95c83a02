package dev.tiller.bench;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a run writes beside its result. */
final class OutputOptions {
  @Option(
      names = "--records",
      paramLabel = "FILE",
      description = "Write what clients and workers saw.")
  @Nullable Path recordsFile;

  @Option(
      names = "--external-faults",
      paramLabel = "FILE",
      description = "Label slow starts with the faults in FILE, which is read after the run.")
  @Nullable Path externalFaultsFile;

  @Option(names = "--timeline", description = "Print latency and each process's CPU use by second.")
  boolean timeline;
}
