package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Identifies a regular file by its SHA-256, and a symbolic link by that of its target. */
final class ContentHashes {
  /** No member of an archive has this hash. */
  private static final String UNKNOWN = "unknown";

  private static final String UNREADABLE = "unreadable";
  private static final String FIFO = "fifo";
  private static final byte[] BUFFER = new byte[1 << 16];

  private ContentHashes() {}

  /** Creates the member at {@code path}, and returns its hash. */
  static String createAndHashFile(Member member, Path path) throws IOException {
    MessageDigest digest = createDigest();
    member.withContent(new DigestInputStream(member.content(), digest)).createFile(path);
    return switch (member.type()) {
      case FILE, SPARSE_FILE -> formatDigest(digest);
      default -> hashMember(member);
    };
  }

  static String hashMember(Member member) throws IOException {
    return switch (member.type()) {
      case FILE, SPARSE_FILE -> hashStream(member.content());
      case SYMBOLIC_LINK -> hashLinkTarget(member.linkTarget());
      case FIFO -> FIFO;
      case DIRECTORY, HARD_LINK -> UNKNOWN;
    };
  }

  /** Opens only a regular file, because another type could block. */
  static String hashFile(Path path) throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (attributes.isSymbolicLink()) {
      return hashLinkTarget(Files.readSymbolicLink(path));
    } else if (!attributes.isRegularFile()) {
      return attributes.isDirectory() ? "directory" : FIFO;
    }
    try (InputStream input = Files.newInputStream(path)) {
      return hashStream(input);
    } catch (AccessDeniedException _) {
      return UNREADABLE;
    }
  }

  static boolean haveSameContent(Path first, Path second) throws IOException {
    String hash = hashFile(first);
    return !hash.equals(UNREADABLE) && hash.equals(hashFile(second));
  }

  /** Ignores trailing and repeated slashes, which a member's {@link Path} has lost. */
  private static String hashLinkTarget(Path target) {
    MessageDigest digest = createDigest();
    digest.update(FileNames.encodePath(FileNames.decodePath(FileNames.encodePath(target))));
    return "link-" + formatDigest(digest);
  }

  private static String hashStream(InputStream input) throws IOException {
    MessageDigest digest = createDigest();
    for (int count; (count = input.read(BUFFER)) >= 0; ) {
      digest.update(BUFFER, 0, count);
    }
    return formatDigest(digest);
  }

  private static String formatDigest(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
