package dev.tiller.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.SecretInfo;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Secret;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.secrets.SecretsKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretStorageTest {
  private static final String VALUE = "correct horse battery";

  @TempDir Path directory;

  @Test
  void valueIsInNoFileAndIsRestoredOnlyWithItsKey() throws Exception {
    Path backupFile = directory.resolve("backup");
    Path keyFile;
    try (var script = ClusterScript.start(directory, 1)) {
      keyFile = script.cluster.getFiles().directory().resolve(SecretsKey.FILE_NAME);
      assertThat(script.execute(1, Api.putSecret("db-password", VALUE)).outcome())
          .isEqualTo(ChangeOutcome.CREATED);
      assertThat(script.execute(1, Api.putSecret("db-password", VALUE)).outcome())
          .isEqualTo(ChangeOutcome.UNCHANGED);
      Files.write(backupFile, script.execute(1, Api.getBackup()));
    }
    StringBuilder stored = new StringBuilder();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        stored.append(Files.readString(path, ISO_8859_1));
      }
    }
    assertThat(stored.indexOf("db-password")).isNotNegative();
    assertThat(stored.indexOf(VALUE)).isNegative();

    List<Member> members = TestCluster.createMembers(1);
    Path restored = directory.resolve("restored");
    assertThatThrownBy(() -> ClusterInitializer.restoreCluster(restored, members, backupFile))
        .hasMessageContaining("--secrets-key");
    ClusterInitializer.restoreCluster(
        directory.resolve("dropped"), members, backupFile, null, true);
    ClusterFiles files =
        ClusterInitializer.restoreCluster(restored, members, backupFile, keyFile, false);
    try (var script = new ClusterScript(directory, new TestCluster(files, members))) {
      assertThat(script.execute(1, Api.listSecrets()).items())
          .extracting(SecretInfo::name)
          .containsExactly("db-password");
      Secret secret =
          script
              .cluster
              .getServer(1)
              .getNode()
              .getLocalState()
              .getSecrets()
              .findSecret("db-password");
      SecretsKey key = SecretsKey.readFrom(script.getConfig(1).getSecretsKeyFile());
      assertThat(key.decryptSecret(secret)).isEqualTo(VALUE);
      assertThatThrownBy(() -> key.decryptSecret(secret.toBuilder().setName("other").build()))
          .hasMessageContaining("damaged");
    }
  }

  @Test
  void serverWithoutTheKeyOrWithAnotherStoresNothing() throws Exception {
    try (var script = ClusterScript.start(directory, 1);
        var client = script.createClient(1)) {
      client.execute(Api.putSecret("first", VALUE));
      Path keyFile = script.getConfig(1).getSecretsKeyFile();

      Files.delete(keyFile);
      assertThatThrownBy(() -> client.execute(Api.putSecret("second", VALUE)))
          .hasMessageContaining("has no secrets key");
      SecretsKey.generateKey().writeTo(keyFile);
      assertThatThrownBy(() -> client.execute(Api.putSecret("second", VALUE)))
          .hasMessageContaining("another secrets.key");
    }
  }
}
