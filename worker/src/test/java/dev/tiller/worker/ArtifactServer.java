package dev.tiller.worker;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.core.model.Artifact;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves artifacts on loopback. */
final class ArtifactServer implements AutoCloseable {
  private final HttpServer server;

  ArtifactServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** Returns the file "result" that {@code script} writes. */
  static byte[] createFile(Path directory, String script) throws IOException {
    Programs.runProgram(List.of("sh", "-ec", "cd \"$0\"; " + script, directory.toString()));
    return Files.readAllBytes(directory.resolve("result"));
  }

  Artifact.Builder serveArtifact(String name, byte[] content) {
    return serveArtifact(
        name, content, CompletableFuture.completedFuture(content), new AtomicInteger());
  }

  Artifact.Builder serveArtifact(
      String name, byte[] content, CompletableFuture<byte[]> response, AtomicInteger requestCount) {
    server.createContext(
        "/" + name,
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(200, content.length);
          exchange.getResponseBody().write(response.join());
          exchange.close();
        });
    return Artifact.newBuilder()
        .setUrl("http://127.0.0.1:%d/%s?token=1".formatted(server.getAddress().getPort(), name))
        .setSha256(Hashing.sha256().hashBytes(content).toString());
  }
}
