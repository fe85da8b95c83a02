package dev.tiller.server.admin;

import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The layout of the directory that {@link ClusterInitializer} writes. */
public record ClusterFiles(Path directory) {
  /** Returns whether initialization has finished. The admin token is written last. */
  public boolean isInitialized() {
    return Files.exists(getAdminTokenFile());
  }

  public Path getCaCertificateFile() {
    return directory.resolve(Credentials.CA_CERTIFICATE_FILE);
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin-token");
  }

  /** Exists during a rotation of the secrets key. */
  public Path getNextSecretsKeyFile() {
    return directory.resolve(SecretsKey.FILE_NAME + ".next");
  }

  /** Returns the secrets keys that rotations have retired, and that of an unfinished one. */
  public Map<Long, SecretsKey> readRotatedKeys() throws IOException {
    Map<Long, SecretsKey> keysById = new HashMap<>();
    try (var files =
        Files.newDirectoryStream(directory, SecretsKey.FILE_NAME + ".{until-*Z,next}")) {
      for (Path file : files) {
        SecretsKey key = SecretsKey.readFrom(file);
        keysById.put(key.getId(), key);
      }
    }
    return keysById;
  }

  public Path getJoinTokenFile() {
    return directory.resolve("join-token");
  }

  /** Returns a self-contained directory, to be moved to that server's machine. */
  public Path getServerDirectory(int serverId) {
    return directory.resolve("server-" + serverId);
  }

  public Path getConfigFile(int serverId) {
    return getServerDirectory(serverId).resolve(ServerConfig.FILE_NAME);
  }

  /** Frees what the stopped servers of this directory keep in shared memory. */
  public void deleteMarks() throws IOException {
    try (var serverDirectories = Files.newDirectoryStream(directory, "server-*")) {
      for (Path serverDirectory : serverDirectories) {
        ServerConfig config = ServerConfig.loadConfig(serverDirectory);
        if (Files.exists(config.getRaftDirectory())) {
          IncarnationFile.openDisk(config, LocalDisk.DEFAULT_MARK_DIRECTORY).deleteVolatileFiles();
        }
      }
    }
  }

  public String readAdminToken() throws IOException {
    return Files.readString(getAdminTokenFile()).strip();
  }

  public CertificateAuthority readCertificateAuthority() throws IOException {
    return CertificateAuthority.readFrom(directory);
  }
}
