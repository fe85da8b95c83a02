package dev.tiller.worker.unpacker;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/**
 * One entry of an archive.
 *
 * @param linkTarget empty unless the member is a link
 * @param content valid until the next member is read
 */
record Member(
    Path name,
    Type type,
    int mode,
    FileTime modificationTime,
    Path linkTarget,
    InputStream content) {
  enum Type {
    DIRECTORY,
    FILE,
    SPARSE_FILE,
    SYMBOLIC_LINK,
    HARD_LINK,
    FIFO
  }

  interface Visitor {
    void visitMember(Member member) throws IOException;
  }

  static final Path NO_PATH = Path.of("");

  /** Excludes the set-id bits, and write access for others than the owner. */
  private static final int ALLOWED_MODE_BITS = 0755;

  // The unpacker has one thread.
  private static final byte[] BUFFER = new byte[1 << 16];
  private static final byte[] ZEROS = new byte[BUFFER.length];

  Member withContent(InputStream input) {
    return new Member(name, type, mode, modificationTime, linkTarget, input);
  }

  /** Creates a member other than a directory or a hard link at {@code path}, which must be free. */
  void createFile(Path path) throws IOException {
    switch (type) {
      case FILE, SPARSE_FILE -> writeContent(path);
      case SYMBOLIC_LINK -> Files.createSymbolicLink(path, linkTarget);
      case FIFO ->
          Subprocesses.runCommand(
              "mkfifo", "-m", Integer.toOctalString(mode & ALLOWED_MODE_BITS), "--", "" + path);
      case DIRECTORY, HARD_LINK -> throw new IllegalStateException("type=" + type);
    }
  }

  Set<PosixFilePermission> getPermissions() {
    Set<PosixFilePermission> permissions = EnumSet.noneOf(PosixFilePermission.class);
    int bit = 0400;
    for (PosixFilePermission permission : PosixFilePermission.values()) {
      if ((mode & ALLOWED_MODE_BITS & bit) != 0) {
        permissions.add(permission);
      }
      bit >>= 1;
    }
    return permissions;
  }

  private void writeContent(Path path) throws IOException {
    // Java opens the file for reading to set its time.
    Set<PosixFilePermission> permissions = getPermissions();
    boolean isUnreadable = permissions.add(PosixFilePermission.OWNER_READ);
    try (FileChannel output =
        FileChannel.open(
            path, Set.of(CREATE_NEW, WRITE), PosixFilePermissions.asFileAttribute(permissions))) {
      long position = 0;
      int count;
      while ((count = content.readNBytes(BUFFER, 0, BUFFER.length)) > 0) {
        boolean isHole = type == Type.SPARSE_FILE && Arrays.equals(BUFFER, ZEROS);
        for (var bytes = ByteBuffer.wrap(BUFFER, 0, count); !isHole && bytes.hasRemaining(); ) {
          output.write(bytes, position + bytes.position());
        }
        position += count;
      }
      if (type == Type.SPARSE_FILE && output.size() < position) {
        output.write(ByteBuffer.allocate(1), position - 1);
      }
    }
    Files.setLastModifiedTime(path, modificationTime);
    if (isUnreadable) {
      Files.setPosixFilePermissions(path, getPermissions());
    }
  }
}
