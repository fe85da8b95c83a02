package dev.tiller.bench.history;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.bench.trace.TraceJson;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.MappingIterator;

/** A fault that another program caused. It only labels latencies, and excuses nothing. */
public record ExternalFault(String name, long startUnixMs, long endUnixMs) {
  public ExternalFault {
    checkArgument(name != null, "name is required");
    checkArgument(
        startUnixMs <= endUnixMs,
        "end_unix_ms=%s is before start_unix_ms=%s",
        endUnixMs,
        startUnixMs);
  }

  /** Reads JSON Lines. */
  public static List<ExternalFault> readFaults(Path file) {
    try (MappingIterator<ExternalFault> faults =
        TraceJson.MAPPER.readerFor(ExternalFault.class).readValues(file)) {
      return faults.readAll();
    }
  }
}
