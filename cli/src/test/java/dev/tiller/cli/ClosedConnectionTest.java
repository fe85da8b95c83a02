package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes of the CLI to a mock server that closes their connections. */
class ClosedConnectionTest {
  private final Vertx vertx = Vertx.vertx();

  @TempDir Path directory;

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @Test
  void execWhoseFirstResponseIsLostStaysUnknownWhileItsWorkerIsAbsent() throws Exception {
    var isFirst = new AtomicBoolean(true);
    Cli cli =
        createCli(request -> {
          if (isFirst.getAndSet(false)) {
            request.connection().close();
          } else {
            sendRefusal(request, 502, Api.WORKER_NOT_CONNECTED);
          }
        });

    Cli.Result result = cli.runCommand("task", "exec", "--request-timeout=8s", 1, "true");

    assertThat(result.stderr()).contains("outcome unknown", "--idempotency-key");
    assertThat(result.exitCode()).isEqualTo(3);
  }

  @Test
  void clockReadingOutlastsItsConnection() throws Exception {
    Cli cli =
        createCli(request -> {
          request.connection().goAway(0);
          request.response().putHeader("Tiller-Clock", "a:1");
          if (request.getHeader("Tiller-Clock") == null) {
            sendRefusal(request, 428, "no reading");
          } else {
            request.response().end(JsonObject.of("outcome", "updated").encode());
          }
        });

    assertThat(cli.runSuccessfully("cluster", "remove-server", 4)).contains("was removed");
  }

  /** {@code handler} gets the writes. */
  private Cli createCli(Handler<HttpServerRequest> handler) throws IOException {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(request -> {
              if (request.path().equals("/v1/jobs/1")) {
                sendRefusal(request, 404, "job 1 does not exist");
              } else if (request.getHeader("Idempotency-Key") == null) {
                request.response().end("{}");
              } else {
                handler.handle(request);
              }
            })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    String variables = "export TILLER_TOKEN=token TILLER_ADDR=http://127.0.0.1:" + port;
    return new Cli(directory, Files.writeString(directory.resolve("env"), variables));
  }

  private static void sendRefusal(HttpServerRequest request, int status, String detail) {
    request
        .response()
        .setStatusCode(status)
        .end(JsonObject.of("status", status, "detail", detail, "outcome", "refused").encode());
  }
}
