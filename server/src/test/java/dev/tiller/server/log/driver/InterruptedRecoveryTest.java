package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.log.driver.VirtualTimeCluster.Server;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedRecoveryTest {
  @Test
  void rebootedServersKeepTheirFloorsAcrossAFailedWrite(@TempDir Path directory)
      throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 5)) {
      List<Server> rebooted = cluster.servers.subList(1, 3);
      rebooted.forEach(Server::stop);
      long value = cluster.commitValue();
      for (Server server : rebooted) {
        server.deleteMark();
        server.diskHook =
            target -> {
              if (target == DiskHook.Target.LOG) {
                throw new IOException("Input/output error");
              }
            };
        server.start();
      }
      cluster.runUntil(
          "the failures",
          () ->
              rebooted.stream()
                  .allMatch(server -> server.getRecoveryDetail().contains("Input/output")));

      cluster.getServer(1).stop();
      rebooted.forEach(server -> server.diskHook = DiskHook.NONE);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(cluster.awaitLeader().listener.getValues()).containsExactly(value);
    }
  }
}
