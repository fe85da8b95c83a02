package dev.tiller.bench.replay;

import static dev.tiller.cli.dev.LocalCluster.getProcessName;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.bench.report.HopTimes;
import dev.tiller.core.model.Namespaces;
import dev.tiller.server.tracing.Hop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** The Flight Recorder files in which local servers record their {@link Hop}s. */
final class HopRecordings {
  private static final String SUFFIX = ".hops.jfr";

  private HopRecordings() {}

  /** A server writes its file when it exits normally. */
  static String createJvmFlag(Path directory) {
    return "-XX:StartFlightRecording:settings=none,+%s#enabled=true,maxsize=4g,filename=%s"
        .formatted(Hop.EVENT_NAME, directory.resolve("{name}" + SUFFIX));
  }

  static HopTimes readTimes(Path directory, List<Integer> serverIds, RunClock clock)
      throws IOException {
    var times = new HopTimes();
    for (int serverId : serverIds) {
      Path file = directory.resolve(getProcessName(serverId) + SUFFIX);
      // The file of a server that was killed is empty.
      if (Files.size(file) > 0) {
        try (var recording = new RecordingFile(file)) {
          while (recording.hasMoreEvents()) {
            RecordedEvent event = recording.readEvent();
            times.addPassage(
                Hop.valueOf(event.getString("hop")),
                serverId,
                clock.convertToMicros(event.getLong("nanos")),
                Namespaces.getLocalName(requireNonNullElse(event.getString("jobName"), "")),
                event.getLong("number"),
                event.getLong("secondNumber"));
          }
        }
      }
    }
    return times;
  }
}
