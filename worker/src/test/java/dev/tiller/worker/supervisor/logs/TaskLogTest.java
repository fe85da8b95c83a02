package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.worker.supervisor.logs.TaskLog.Chunk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskLogTest {
  @TempDir Path directory;

  @Test
  void rotationKeepsTheNewestSegmentsAndTheirOffsets() throws IOException {
    var log = new TaskLog(directory, "stdout");
    assertThat(log.readChunk(-10, 100)).isEqualTo(createChunk("", 0, true));

    try (TaskLog.Writer writer = log.createWriter(4, 3)) {
      writer.copyFrom(new ByteArrayInputStream("0123456789abcdefgh".getBytes(UTF_8)));
    }

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("stdout.8", "stdout.12", "stdout.16");
    assertThat(log.readChunk(0, 100)).isEqualTo(createChunk("89ab", 12, false));
    assertThat(log.readChunk(13, 2)).isEqualTo(createChunk("de", 15, false));
    assertThat(log.readChunk(-1, 100)).isEqualTo(createChunk("h", 18, true));
    assertThat(log.readChunk(-1000, 1)).isEqualTo(createChunk("8", 9, false));
    assertThat(log.readChunk(1000, 100)).isEqualTo(createChunk("", 18, true));
  }

  @Test
  void unwritableLogStillDrainsTheTasksOutput() throws IOException {
    var output = new ByteArrayInputStream(new byte[100_000]);

    new TaskLog(directory.resolve("absent"), "stdout").createWriter(1000, 3).copyFrom(output);

    assertThat(output.available()).isZero();
  }

  private static Chunk createChunk(String data, long nextOffset, boolean atEnd) {
    return new Chunk(ByteString.copyFromUtf8(data), nextOffset, atEnd);
  }
}
