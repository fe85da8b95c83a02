package dev.tiller.worker.supervisor.logs;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One output stream of a task, stored as segments named {@code STREAM.OFFSET}. Rotation renames
 * nothing, so a reader in another process needs no coordination with the writer.
 */
public record TaskLog(Path directory, String streamName) {
  /** Bytes of the stream that end at {@code nextOffset}; {@code atEnd} if no more are stored. */
  public record Chunk(ByteString data, long nextOffset, boolean atEnd) {}

  private static final Logger logger = LoggerFactory.getLogger(TaskLog.class);
  private static final int BUFFER_BYTES = 32 << 10;

  public static TaskLog forStream(Path directory, boolean stderr) {
    return new TaskLog(directory, stderr ? "stderr" : "stdout");
  }

  /**
   * Reads from {@code offset}, or from the oldest stored byte if that is later.
   *
   * @param offset counts from the end if negative
   * @throws NoSuchFileException if the task's directory does not exist
   */
  public Chunk readChunk(long offset, int maxBytes) throws IOException {
    while (true) {
      NavigableSet<Long> segments = listSegments();
      try {
        return segments.isEmpty()
            ? new Chunk(ByteString.EMPTY, 0, true)
            : readSegments(segments, offset, maxBytes);
      } catch (NoSuchFileException e) {
        logger.debug("a segment was deleted after it was listed", e);
      }
    }
  }

  Writer createWriter(long segmentBytes, int segmentCount) {
    return new Writer(segmentBytes, segmentCount);
  }

  private Chunk readSegments(NavigableSet<Long> segments, long offset, int maxBytes)
      throws IOException {
    long endOffset = segments.last() + Files.size(getSegment(segments.last()));
    long startOffset =
        Math.clamp(offset < 0 ? endOffset + offset : offset, segments.first(), endOffset);
    long segmentOffset = Objects.requireNonNull(segments.floor(startOffset));
    ByteBuffer data = ByteBuffer.allocate((int) Math.min(maxBytes, endOffset - startOffset));
    try (FileChannel segment = FileChannel.open(getSegment(segmentOffset))) {
      segment.read(data, startOffset - segmentOffset);
    }
    long nextOffset = startOffset + data.position();
    return new Chunk(ByteString.copyFrom(data.flip()), nextOffset, nextOffset == endOffset);
  }

  private NavigableSet<Long> listSegments() throws IOException {
    String prefix = streamName + ".";
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(prefix))
          .map(name -> Longs.tryParse(name.substring(prefix.length())))
          .filter(Objects::nonNull)
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private Path getSegment(long offset) {
    return directory.resolve(streamName + "." + offset);
  }

  /** Appends to the stream. Thread-safe. */
  public final class Writer implements AutoCloseable {
    private final long segmentBytes;
    private final int segmentCount;
    private @Nullable FileChannel segment;
    private long offset;
    private boolean warned;

    private Writer(long segmentBytes, int segmentCount) {
      this.segmentBytes = segmentBytes;
      this.segmentCount = segmentCount;
    }

    /** Stores {@code input} until its end. Output that the disk refuses is dropped. */
    public void copyFrom(InputStream input) throws IOException {
      byte[] buffer = new byte[BUFFER_BYTES];
      int length;
      while ((length = input.read(buffer)) >= 0) {
        appendOrDropBytes(ByteBuffer.wrap(buffer, 0, length));
      }
    }

    synchronized void appendOrDropBytes(ByteBuffer data) {
      try {
        appendBytes(data);
      } catch (IOException e) {
        if (!warned) {
          logger.warn("dropping {} output in {}: {}", streamName, directory, e.toString());
        }
        warned = true;
      }
    }

    private void appendBytes(ByteBuffer data) throws IOException {
      while (data.hasRemaining()) {
        if (segment == null) {
          if (offset == 0) {
            // A task that restarts in place continues its log.
            offset = readChunk(Long.MAX_VALUE, 0).nextOffset();
          }
          long segmentOffset = offset - offset % segmentBytes;
          Files.deleteIfExists(getSegment(segmentOffset - segmentCount * segmentBytes));
          Path file = getSegment(segmentOffset);
          segment = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          // A log shipper may read it through a host volume.
          Files.setAttribute(file, "unix:mode", 0644);
        }
        int length = (int) Math.min(data.remaining(), segmentBytes - offset % segmentBytes);
        int writtenBytes = segment.write(data.slice(data.position(), length));
        data.position(data.position() + writtenBytes);
        offset += writtenBytes;
        if (offset % segmentBytes == 0) {
          close();
        }
      }
    }

    @Override
    public synchronized void close() throws IOException {
      FileChannel fullSegment = segment;
      segment = null;
      if (fullSegment != null) {
        fullSegment.close();
      }
    }
  }
}
