package dev.tiller.server.admin;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.storage.LegacyFormat;
import dev.tiller.server.log.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The random number that distinguishes the server directories that have had one id. */
public final class IncarnationFile {
  private static final Pattern INCARNATION = Pattern.compile("(?!0+$)[0-9a-f]{16}");

  private IncarnationFile() {}

  /** Returns the server's identity. A directory of version 0.1.0 has no incarnation file. */
  public static Peer readIdentity(ServerConfig config) throws IOException {
    Member self = config.getSelf();
    Path file = config.getIncarnationFile();
    if (!Files.exists(file)) {
      return Peers.toPeer(self, LegacyFormat.deriveIncarnation(Peers.formatAddress(self)));
    }
    String text = Files.readString(file).strip();
    if (!INCARNATION.matcher(text).matches()) {
      throw new IOException("%s does not hold 16 hexadecimal digits".formatted(file));
    }
    return Peers.toPeer(self, HexFormat.fromHexDigitsToLong(text));
  }

  /** Opens the existing Raft directory, with the high-water mark of the server's incarnation. */
  public static LocalDisk openDisk(ServerConfig config, Path markDirectory) throws IOException {
    return new LocalDisk(
        config.getRaftDirectory(), markDirectory, readIdentity(config).getIncarnation());
  }

  static void createFile(ServerConfig config) throws IOException {
    PrivateFiles.writeString(
        config.getIncarnationFile(),
        HexFormat.of().toHexDigits(new SecureRandom().nextLong() | 1) + "\n");
  }
}
