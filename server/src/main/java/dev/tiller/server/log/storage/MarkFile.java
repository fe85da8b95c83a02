package dev.tiller.server.log.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The mapped file of a {@link HighWaterMark} or a {@link FrameCounter}, in a directory where any
 * user may create files. It ends with its server's incarnation, because servers in containers can
 * have the same data path.
 */
final class MarkFile {
  private static final int ROOT_USER_ID = 0;

  /** A mark of version 0.2.0 or earlier has this size, and no incarnation. */
  private static final int LEGACY_FILE_BYTES = 32;

  private final Path markDirectory;
  private final Path dataDirectory;
  private final String namePrefix;
  private final String nameSuffix;
  private final byte[] incarnationBytes;
  private @Nullable ByteBuffer mapping;
  private @Nullable Object mappedFileKey;

  MarkFile(Path markDirectory, Path dataDirectory, long incarnation, String nameSuffix)
      throws IOException {
    this.nameSuffix = nameSuffix;
    incarnationBytes = Longs.toByteArray(incarnation);
    this.markDirectory = Files.createDirectories(markDirectory);
    this.dataDirectory = dataDirectory;
    String pathHash =
        Hashing.sha256().hashString(dataDirectory.toRealPath().toString(), UTF_8).toString();
    namePrefix = "tiller-" + pathHash.substring(0, 32);
  }

  @Nullable ByteBuffer open() throws IOException {
    List<Path> files = listTrustedFiles();
    if (files.size() == 1) {
      return mapFile(files.getFirst());
    }
    // Servers of different users have run on the directory, and any of their marks may be stale.
    delete();
    return null;
  }

  ByteBuffer create(byte[] content) throws IOException {
    List<Path> files = listTrustedFiles();
    Path file = files.isEmpty() ? markDirectory.resolve(namePrefix + nameSuffix) : files.getFirst();
    Path temporaryFile = Files.createTempFile(markDirectory, "tiller-", ".tmp");
    try {
      Files.write(temporaryFile, Bytes.concat(content, incarnationBytes));
      try {
        if (files.isEmpty()) {
          // Unlike a rename, this fails if the name exists.
          Files.createLink(file, temporaryFile);
        } else {
          Files.move(temporaryFile, file, ATOMIC_MOVE);
        }
      } catch (FileSystemException _) {
        // Another user or server holds the name, and cannot predict a random one.
        file = markDirectory.resolve(namePrefix + "-" + UUID.randomUUID() + nameSuffix);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    return mapFile(file);
  }

  void delete() throws IOException {
    for (Path file : listTrustedFiles()) {
      Files.deleteIfExists(file);
    }
  }

  private List<Path> listTrustedFiles() throws IOException {
    List<Path> trustedFiles = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(markDirectory, namePrefix + "*" + nameSuffix)) {
      for (Path candidate : files) {
        if (isTrusted(candidate) && matchesIncarnation(candidate)) {
          trustedFiles.add(candidate);
        }
      }
    }
    return trustedFiles;
  }

  private boolean isTrusted(Path file) throws IOException {
    Map<String, Object> attributes;
    try {
      attributes = Files.readAttributes(file, "unix:isRegularFile,uid", NOFOLLOW_LINKS);
    } catch (NoSuchFileException _) {
      return false;
    }
    Object ownerId = attributes.get("uid");
    return Boolean.TRUE.equals(attributes.get("isRegularFile"))
        && Files.isWritable(file)
        && (Integer.valueOf(ROOT_USER_ID).equals(ownerId)
            || Files.getAttribute(dataDirectory, "unix:uid").equals(ownerId));
  }

  private boolean matchesIncarnation(Path file) throws IOException {
    try {
      ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
      return content.size() == LEGACY_FILE_BYTES
          || content.endsWith(ByteString.copyFrom(incarnationBytes));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Only the collector removes a mapping, so a file that is opened again keeps its first one. */
  private synchronized ByteBuffer mapFile(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    if (mapping == null
        || mapping.capacity() != attributes.size()
        || !attributes.fileKey().equals(mappedFileKey)) {
      try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
        mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
      }
      mappedFileKey = attributes.fileKey();
    }
    return mapping.duplicate();
  }
}
