package dev.tiller.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.RotationApi;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.SecretInfo;
import dev.tiller.client.model.SecretsKeyStep;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupFromTheMiddleOfARotationIsRestored(boolean hasRotationEnded) throws Exception {
    Path backupFile = directory.resolve("backup");
    SecretsKey newKey = SecretsKey.generateKey();
    // One step of a rotation encrypts fewer bytes than these secrets have.
    List<String> names = List.of("a", "b", "c", "d", "e");
    String value = "x".repeat(60_000);
    ClusterFiles oldFiles;
    try (var script = ClusterScript.start(directory, 1)) {
      oldFiles = script.cluster.getFiles();
      for (String name : names) {
        script.execute(1, Api.putSecret(name, value + name));
      }
      script.execute(
          1, RotationApi.putSecretsKey(new SecretsKeyStep(1, newKey.formatKey(), false)));
      script.execute(1, RotationApi.reencryptSecrets(newKey.getId()));
      Files.write(backupFile, script.execute(1, Api.getBackup()));
    }
    Path keyFile = oldFiles.directory().resolve(SecretsKey.FILE_NAME);
    List<Member> members = TestCluster.createMembers(1);
    Path restored = directory.resolve("restored");
    assertThatThrownBy(
            () -> ClusterInitializer.restoreCluster(restored, members, backupFile, keyFile, false))
        .hasMessageContaining("--secrets-key");
    if (hasRotationEnded) {
      Files.move(keyFile, keyFile.resolveSibling("secrets.key.until-20300101T000000Z"));
    }
    newKey.writeTo(hasRotationEnded ? keyFile : oldFiles.getNextSecretsKeyFile());

    ClusterFiles files =
        ClusterInitializer.restoreCluster(restored, members, backupFile, keyFile, false);

    try (var script = new ClusterScript(directory, new TestCluster(files, members))) {
      assertThat(script.execute(1, Api.listSecrets()).items()).hasSameSizeAs(names);
      assertThat(script.getConfig(1).getSecretsKeyFile()).hasSameTextualContentAs(keyFile);
      SecretsKey key = SecretsKey.readFrom(keyFile);
      for (Secret secret : script.cluster.getServer(1).getNode().getLocalState().getSecrets()) {
        assertThat(secret.getKeyId()).isEqualTo(key.getId());
        assertThat(key.decryptSecret(secret)).isEqualTo(value + secret.getName());
      }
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
