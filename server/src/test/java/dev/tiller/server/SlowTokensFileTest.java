package dev.tiller.server;

import static dev.tiller.server.ClusterScript.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.server.node.ServerNode;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real server whose write of the list of unrevoked tokens blocks. */
class SlowTokensFileTest {
  @Test
  void blockedWriteDelaysOnlyTheResultOfTheRevocation(@TempDir Path directory) throws Exception {
    var writeEnd = new CompletableFuture<Void>();
    try (var script = ClusterScript.start(directory, 1)) {
      ServerNode node = script.cluster.getServer(1).getNode();
      script.faults.beforeTokensWrite = writeEnd::join;
      Command command =
          Command.newBuilder()
              .setRevokeToken(RevokeToken.newBuilder().setName("initial-join"))
              .build();
      // A server refuses commands just after a pause of its process.
      var revocation = new AtomicReference<>(node.submitCommand(command));
      try {
        waitUntil(
            "the token is revoked",
            () -> {
              if (isRefused(revocation.get())) {
                revocation.set(node.submitCommand(command));
              }
              return Iterables.size(node.getLocalState().getTokens()) == 1;
            });
        script.submitJob(1, "during");

        assertThat(revocation.get()).isNotDone();
      } finally {
        writeEnd.complete(null);
      }
      assertThat(revocation.get().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).getCode())
          .isEqualTo(CommandResult.Code.APPLIED);
    }
  }

  private static boolean isRefused(CompletableFuture<CommandResult> result) {
    return result.isDone() && result.join().getCode() == CommandResult.Code.UNAVAILABLE;
  }
}
