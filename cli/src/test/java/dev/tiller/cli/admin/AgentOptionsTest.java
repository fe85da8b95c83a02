package dev.tiller.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class AgentOptionsTest {
  @Test
  void joinTokenFileIsNeededOnlyUntilTheWorkerIsEnrolled(@TempDir Path directory)
      throws IOException {
    AgentOptions options =
        CommandLine.populateCommand(
            new AgentOptions(),
            "--servers=127.0.0.1",
            "--data-dir=" + directory,
            "--join-token-file=" + directory.resolve("deleted"));
    assertThatThrownBy(options::createConfig).isInstanceOf(NoSuchFileException.class);

    CertificateAuthority.generateAuthority()
        .issueCredentials(new Identity.Worker("w1"), List.of())
        .writeTo(directory.resolve("tls"));

    assertThat(options.createConfig().joinToken()).isNull();
  }

  @Test
  void hostVolumeIsOfferedToTheDefaultNamespaceUnlessOthersAreNamed() throws IOException {
    assertThat(parseNamespaces()).containsExactly("default");
    assertThat(parseNamespaces("--host-volume-namespaces=logs=a,b")).containsExactly("a", "b");
    assertThat(parseNamespaces("--host-volume-namespaces=logs=*")).containsExactly("*");
    assertThatThrownBy(() -> parseNamespaces("--host-volume-namespaces=log=a"))
        .hasMessageContaining("no --host-volume log=PATH");
    assertThatThrownBy(() -> parseNamespaces("--host-volume-namespaces=logs=a,"))
        .hasMessageContaining("--host-volume-namespaces");
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, true",
    "w1.example.com, true",
    "fd00::1, true",
    "10.0.0.1:7401, false",
    "[fd00::1]:80, false",
    "http://w1, false",
    "'', false"
  })
  void addressMustBeAHostWithoutAPort(String address, boolean isValid) throws IOException {
    if (isValid) {
      assertThat(parseNamespaces("--address=" + address)).isNotEmpty();
    } else {
      assertThatThrownBy(() -> parseNamespaces("--address=" + address))
          .hasMessageContaining("--address");
    }
  }

  private static List<String> parseNamespaces(String... options) throws IOException {
    String[] required = {"--servers=127.0.0.1", "--data-dir=data", "--host-volume=logs=/logs:ro"};
    return CommandLine.populateCommand(
            new AgentOptions(), ObjectArrays.concat(required, options, String.class))
        .createConfig()
        .isolation()
        .hostVolumes()
        .get("logs")
        .namespaces();
  }
}
