package dev.tiller.server.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.tiller.server.consensus.model.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HighWaterMarkTest {
  @TempDir Path markDirectory;
  @TempDir Path dataDirectory;

  /** Not even root can rename a file over a directory. */
  @Test
  void markWhoseNameIsTakenIsStoredUnderAnotherName() throws IOException {
    Path takenPath = createMark(1);
    Files.delete(takenPath);
    Files.createDirectories(takenPath.resolve("content"));

    new HighWaterMark(markDirectory, dataDirectory).create(0, 2, LogPosition.getDefaultInstance());

    var mark = new HighWaterMark(markDirectory, dataDirectory);
    assertThat(mark.getMetadataSequence()).isEqualTo(2);
    mark.deleteFile();
    assertThat(new HighWaterMark(markDirectory, dataDirectory).isPresent()).isFalse();
  }

  @Test
  void neitherOfTwoMarksIsTrusted() throws IOException {
    Path file = createMark(1);
    Files.copy(file, Path.of(file.toString().replace(".mark", "-other.mark")));

    assertThat(new HighWaterMark(markDirectory, dataDirectory).isPresent()).isFalse();
    assertThat(markDirectory).isEmptyDirectory();
  }

  private Path createMark(long metadataSequence) throws IOException {
    new HighWaterMark(markDirectory, dataDirectory)
        .create(0, metadataSequence, LogPosition.getDefaultInstance());
    try (Stream<Path> files = Files.list(markDirectory)) {
      return files.collect(MoreCollectors.onlyElement());
    }
  }
}
