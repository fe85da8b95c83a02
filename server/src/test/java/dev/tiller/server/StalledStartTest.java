package dev.tiller.server;

import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.tiller.server.log.storage.Disk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A voter can promise only once it listens. */
class StalledStartTest {
  @Test
  @ExpectedToFail(
      value = "N1061: a server opens and syncs its files before it binds a port",
      withExceptions = ConditionTimeoutException.class)
  void serverThatStartsOnAStalledDiskAcceptsWorkers(@TempDir Path directory) throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      cluster.stopServer(1);
      var stallEnd = new CompletableFuture<Void>();
      var hooks =
          new ServerHooks() {
            @Override
            public Path getMarkDirectory() {
              return cluster.getFaults().getMarkDirectory(1);
            }

            @Override
            public Disk wrapDisk(Disk disk) {
              return Reflection.newProxy(
                  Disk.class,
                  (_, method, arguments) -> {
                    stallEnd.join();
                    return method.invoke(disk, arguments);
                  });
            }
          };
      var startup = new FutureTask<>(() -> TillerServer.start(cluster.loadConfig(1), hooks));
      Thread.ofPlatform().start(startup);
      InetSocketAddress address = cluster.getWorkerAddresses().getFirst();

      try {
        await().atMost(Duration.ofSeconds(5)).until(() -> isListening(address));
      } finally {
        stallEnd.complete(null);
        startup.get().close();
      }
    }
  }

  private static boolean isListening(InetSocketAddress address) {
    try (var _ = new Socket(address.getHostString(), address.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
