package dev.tiller.server;

import static dev.tiller.server.ClusterScript.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.tiller.client.Api;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.UnrevokedTokens;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real servers whose disks are all full. A server that has terminated never serves again. */
@Execution(ExecutionMode.CONCURRENT)
class FullDiskTest {
  @TempDir Path directory;

  @Test
  void tokenThatIsRevokedOnAFullDiskStaysRevokedAcrossARestart() throws Exception {
    try (var script = ClusterScript.start(directory, 2)) {
      Path file = script.getConfig(1).dataDirectory().resolve("unrevoked-tokens");
      String revokedHash = findHash(script, "initial-join");
      String keptHash = findHash(script, "initial-admin");
      script.faults.fullTargets.add(Target.UNREVOKED_TOKENS);

      script.execute(1, Api.revokeToken("initial-join"));
      script.submitJob(1, "after");
      restartWithoutQuorum(script);
      assertThat(isRefused(script, revokedHash)).isTrue();

      script.faults.fullTargets.clear();
      script.startServers(2);
      waitUntil("the repeated write", () -> Files.size(file) > 0);
      restartWithoutQuorum(script);
      assertThat(isRefused(script, revokedHash)).isTrue();
      assertThat(isRefused(script, keptHash)).isFalse();
    }
  }

  /** N543. */
  @Test
  void damagedListOfTokensHidesNoLaterRevocation() throws Exception {
    try (var script = ClusterScript.start(directory, 2)) {
      Path file = script.getConfig(1).dataDirectory().resolve("unrevoked-tokens");
      String revokedHash = findHash(script, "initial-join");
      waitUntil("the first write", () -> Files.exists(file));
      script.killServers(1);
      UnrevokedTokens.Builder tokens =
          UnrevokedTokens.parseFrom(Files.readAllBytes(file)).toBuilder();
      Files.write(file, tokens.setSequence(tokens.getSequence() | 1L << 40).build().toByteArray());
      script.startServers(1);
      script.submitJob(1, "after");

      script.execute(1, Api.revokeToken("initial-join"));
      restartWithoutQuorum(script);

      assertThat(isRefused(script, revokedHash)).isTrue();
    }
  }

  @Test
  void deletionOfANamespaceUpdatesTheListOfUnrevokedTokens() throws Exception {
    try (var script = ClusterScript.start(directory, 1)) {
      script.execute(1, Api.putNamespace("team", new NamespaceDefinition(null, null)));
      script.execute(1, Api.createToken("narrow", TokenRole.READ, null, List.of("team")));
      String hash = findHash(script, "narrow");
      Path file = script.getConfig(1).dataDirectory().resolve("unrevoked-tokens");
      // This writes a list that has the token.
      script.execute(1, Api.revokeToken("initial-join"));
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).contains(hash);

      script.execute(1, Api.deleteNamespace("team"));

      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
          .contains(findHash(script, "initial-admin"))
          .doesNotContain(hash);
    }
  }

  @Test
  void serverOutlastsAFailedWriteOfEachOfTheLogsFiles() throws Exception {
    try (var script = ClusterScript.start(directory, 1)) {
      script.submitJob(1, "before");
      // A start writes a segment, the metadata and an entry.
      for (Target target : List.of(Target.SEGMENT, Target.METADATA, Target.LOG, Target.SNAPSHOT)) {
        script.killServers(1);
        script.faults.fullTargets.add(target);
        script.startServers(1);
        ReplicatedLog log = script.cluster.getServer(1).getLog();
        waitUntil(
            "a failed write of " + target,
            () -> {
              log.requestSnapshot();
              return script.faults.failedTargets.contains(target);
            });
        if (target != Target.SNAPSHOT) {
          waitUntil(
              "the reason", () -> script.getStatus(1).unavailableReason().contains("No space"));
        }

        script.faults.fullTargets.clear();
        script.awaitServing(1);
        script.assertJobs(List.of(1), "before");
      }
    }
  }

  /** Server 1 then holds only the founding snapshot. */
  private static void restartWithoutQuorum(ClusterScript script) throws IOException {
    script.killServers(1, 2);
    script.startServers(1);
    waitUntil("the snapshot", () -> getState(script).getTokens().iterator().hasNext());
  }

  private static boolean isRefused(ClusterScript script, String hash) {
    assertThat(getState(script).findToken(hash)).isNotNull();
    return script.cluster.getServer(1).getNode().findLocalToken(hash) == null;
  }

  private static String findHash(ClusterScript script, String tokenName) {
    return Streams.stream(getState(script).getTokens())
        .filter(token -> token.getName().equals(tokenName))
        .map(Token::getHash)
        .findAny()
        .orElseThrow();
  }

  private static ClusterState getState(ClusterScript script) {
    return script.cluster.getServer(1).getNode().getLocalState();
  }
}
