package dev.tiller.server.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.tiller.raft.model.Position;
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

    openMark().create(0, 2, Position.getDefaultInstance());

    var mark = openMark();
    assertThat(mark.getMetadataSequence()).isEqualTo(2);
    mark.delete();
    assertThat(openMark().isPresent()).isFalse();
  }

  @Test
  void neitherOfTwoMarksIsTrusted() throws IOException {
    Path file = createMark(1);
    Files.copy(file, Path.of(file.toString().replace(".mark", "-other.mark")));

    assertThat(openMark().isPresent()).isFalse();
    assertThat(markDirectory).isEmptyDirectory();
  }

  private HighWaterMark openMark() throws IOException {
    return new HighWaterMark(new LocalDisk(dataDirectory, markDirectory, 1));
  }

  private Path createMark(long metadataSequence) throws IOException {
    openMark().create(0, metadataSequence, Position.getDefaultInstance());
    try (Stream<Path> files = Files.list(markDirectory)) {
      return files.collect(MoreCollectors.onlyElement());
    }
  }
}
