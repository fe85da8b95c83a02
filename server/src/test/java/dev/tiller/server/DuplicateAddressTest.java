package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.core.model.Member;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DuplicateAddressTest {
  @Test
  void nonVoterAtTheAddressOfAMemberIsRefused(@TempDir Path directory) throws IOException {
    try (var cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
      Member added = cluster.getMember(1).toBuilder().setId(2).setVoter(false).build();

      assertThatThrownBy(() -> cluster.execute(Api.addServer(ClusterScript.toRequest(added))))
          .hasMessageContaining("shares a port with serverId=1");
    }
  }
}
