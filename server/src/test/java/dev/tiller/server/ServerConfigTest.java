package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Member;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.config.ServerConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
  private static final String CONFIG =
      """
      version: 1
      server_id: 2
      servers:
        - {id: 1, host: a.example, raft_port: 1, peer_port: 2, worker_port: 3, http_port: 4}
        - {id: 2, host: b.example, raft_port: 5, peer_port: 6, worker_port: 7, http_port: 8, voter: false}
      """;

  @TempDir Path directory;

  @Test
  void omittedFieldsGetDefaults() throws IOException {
    ServerConfig config = loadConfig(CONFIG);

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.tlsDirectory()).isEqualTo(directory.resolve("tls"));
    assertThat(config.bindAddress()).isEqualTo("0.0.0.0");
    assertThat(config.members())
        .extracting(member -> member.getVoter())
        .containsExactly(true, false);
  }

  /** The port is part of the server's stored address, so an unusual one must be kept. */
  @Test
  void raftPortIsWrittenOnlyIfItIsNotTheDefault() throws IOException {
    List<Member> members = loadConfig(CONFIG.replace("raft_port: 1, ", "")).members();
    Path file = directory.resolve("written.yaml");

    ServerConfigFile.writeConfig(file, 2, members, 300_000);

    assertThat(members).extracting(Member::getRaftPort).containsExactly(7, 5);
    assertThat(file).content().containsOnlyOnce("raft_port");
    assertThat(ServerConfig.loadConfig(file).members()).isEqualTo(members);
  }

  @Test
  void byteOrderMarkAndCrlfChangeNothing() throws IOException {
    assertThat(loadConfig("\uFEFF" + CONFIG.replace("\n", "\r\n"))).isEqualTo(loadConfig(CONFIG));
  }

  @Test
  void loopbackHostIsNeverBoundToAnotherAddress() throws IOException {
    String loopback = CONFIG.replaceAll(".\\.example", "127.0.0.1");

    assertThat(loadConfig(loopback).bindAddress()).isEqualTo("127.0.0.1");
    assertThatThrownBy(() -> loadConfig(loopback + "bind_address: 0.0.0.0\n"))
        .hasMessageContaining("without TLS");
  }

  @Test
  void emptyFileIsRefused() {
    assertThatThrownBy(() -> loadConfig(""))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("server.yaml");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version: 1   | version: 2       | version=2 is not supported
          version: 1   | ''               | version is required
          server_id: 2 | server_id: 3     | no entry with id=3
          server_id: 2 | serverid: 2      | unknown field "serverid"
          server_id: 2 | server_id: two   | server.yaml:2
          server_id: 2 | version: 1       | Duplicate
          {id: 1,      | {id: 2,          | id=2 must be positive and unique
          peer_port: 2 | peer_port: 3     | port=3 is used twice
          peer_port: 2 | peer_port: 70000 | port=70000 is not between
          peer_port: 2,| ''               | peer_port is required
          a.example    | 0.0.0.0          | host="0.0.0.0"
          a.example    | localhost        | mixes a loopback host
          """)
  void invalidFileNamesTheCause(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(CONFIG.replace(original, replacement)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ServerConfig loadConfig(String content) throws IOException {
    Files.writeString(directory.resolve(ServerConfig.FILE_NAME), content);
    return ServerConfig.loadConfig(directory);
  }
}
