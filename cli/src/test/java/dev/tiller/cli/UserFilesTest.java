package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Tokens, keys and configurations as Windows editors and PowerShell save them. */
class UserFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void byteOrderMarkAndLineEndingsChangeNothing(Charset charset) throws IOException {
    Path configFile =
        ClusterInitializer.initializeCluster(
                directory.resolve("cluster"),
                List.of(ServerPorts.createVoter(1, "127.0.0.1", 7400)))
            .getConfigFile(1);
    ServerConfig expectedConfig = ServerConfig.loadConfig(configFile);
    Path keyFile = directory.resolve("key");
    SecretsKey key = SecretsKey.generateKey();
    key.writeTo(keyFile);
    Path tokenFile = Files.writeString(directory.resolve("token"), "secret\n", UTF_8);

    for (Path file : List.of(configFile, keyFile, tokenFile)) {
      Files.writeString(file, '\uFEFF' + Files.readString(file).replace("\n", "\r\n"), charset);
    }

    assertThat(ServerConfig.loadConfig(configFile)).isEqualTo(expectedConfig);
    assertThat(SecretsKey.readFrom(keyFile).getId()).isEqualTo(key.getId());
    assertThat(readToken(tokenFile)).isEqualTo("secret");
  }

  @Test
  void unreadableTokenFileIsNamed() throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "caf\u00e9\n", ISO_8859_1);

    assertThatThrownBy(() -> readToken(file)).hasMessageContaining(file + " is not valid UTF-8");
    assertThatThrownBy(() -> readToken(directory))
        .hasMessageContaining(directory + " is a directory");
  }

  private static String readToken(Path file) {
    return CommandLine.populateCommand(
            new ClientOptions(), "--address=http://127.0.0.1:7400", "--token-file=" + file)
        .createConfig()
        .token();
  }
}
