package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Converts between paths and the bytes of their names, which need not be UTF-8. Only a URI can pass
 * such bytes to or from a {@link Path}.
 */
final class FileNames {
  private static final Path ROOT = Path.of("/");
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private FileNames() {}

  static Path decodePath(byte[] name) {
    String text = new String(name, UTF_8);
    if (isLossless(text)) {
      return Path.of(text);
    }
    String escaped = HexFormat.of().withPrefix("%").formatHex(name).replace("%2f", "/");
    Path path = Path.of(URI.create("file://" + ("/" + escaped).replaceAll("/+", "/")));
    return name[0] == '/' ? path : path.subpath(0, path.getNameCount());
  }

  static byte[] encodePath(Path path) {
    if (isLossless(path.toString())) {
      return path.toString().getBytes(UTF_8);
    }
    String escaped = ROOT.resolve(path).toUri().getRawPath().replaceAll("/$", "");
    var name = new ByteArrayOutputStream();
    for (int index = path.isAbsolute() ? 0 : 1; index < escaped.length(); index++) {
      if (escaped.charAt(index) == '%') {
        name.write(HexFormat.fromHexDigits(escaped, index + 1, index + 3));
        index += 2;
      } else {
        name.write(escaped.charAt(index));
      }
    }
    return name.toByteArray();
  }

  /** Returns false if {@code text} was decoded from invalid bytes. */
  static boolean isLossless(String text) {
    return text.indexOf(REPLACEMENT_CHARACTER) < 0;
  }

  /** Resolves the name of an archive's member, even an absolute one, below {@code directory}. */
  static Path resolveMember(Path directory, Path name) throws IOException {
    if (hasParentReference(name)) {
      throw new IOException("the name of the member %s contains \"..\"".formatted(name));
    }
    return directory.resolve(name.isAbsolute() ? ROOT.relativize(name) : name).normalize();
  }

  static boolean hasParentReference(Path path) {
    for (Path component : path) {
      if (component.toString().equals("..")) {
        return true;
      }
    }
    return false;
  }
}
