package dev.tiller.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.release.JobDirectory.LocalJob;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Uploads to a mock server, which answers each job with its name as a warning. */
class UploadTest {
  private final Vertx vertx = Vertx.vertx();
  private final ClientOptions client = new ClientOptions();

  /** A request can arrive twice, with one key. */
  private final Map<String, Integer> partSizesByKey = new ConcurrentHashMap<>();

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(this::handleRequest)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    new CommandLine(client)
        .parseArgs("--address=http://127.0.0.1:" + port, "--token-file=" + tokenFile);
  }

  @AfterEach
  void stopServer() {
    client.getClient().close();
    vertx.close().await();
  }

  @Test
  void partsAreBoundedInJobsBytesAndDifferentImages() {
    assertThat(uploadJobs(1_200, 100, 1)).containsExactlyInAnyOrder(500, 500, 200);
    assertThat(uploadJobs(5, 200 << 10, 1)).containsExactlyInAnyOrder(2, 2, 1);
    assertThat(uploadJobs(70, 100, 70)).containsExactlyInAnyOrder(32, 32, 6);
  }

  /** Checks that each job gets its own result, and returns the job count of each part. */
  private List<Integer> uploadJobs(int jobCount, int jsonBytes, int imageCount) {
    List<LocalJob> jobs = new ArrayList<>();
    for (int index = 0; index < jobCount; index++) {
      String name = "job-" + index;
      JobDefinition job = JobDefinition.builder(name).image("app:" + index % imageCount).build();
      jobs.add(new LocalJob(name, Path.of(name), new UploadedJob(job, ""), jsonBytes));
    }
    partSizesByKey.clear();
    try (var upload = new Upload(client, "shop", new Upload.Options(false, false, false))) {
      jobs.forEach(upload::addJob);

      assertThat(upload.finishUpload(jobs.reversed(), List.of()))
          .map(result -> result.warnings().getFirst())
          .isEqualTo(jobs.reversed().stream().map(LocalJob::name).toList());
      upload.markApplied();
    }
    return List.copyOf(partSizesByKey.values());
  }

  private void handleRequest(HttpServerRequest request) {
    if (!request.path().endsWith("/upload")) {
      request.response().end("{}");
      return;
    }
    request.bodyHandler(body -> {
      JsonArray jobs = body.toJsonObject().getJsonArray("jobs");
      partSizesByKey.put(request.getHeader("Idempotency-Key"), jobs.size());
      var results = new JsonArray();
      for (int index = 0; index < jobs.size(); index++) {
        String name = jobs.getJsonObject(index).getJsonObject("definition").getString("name");
        results.add(JsonObject.of("warnings", JsonArray.of(name)));
      }
      request.response().end(JsonObject.of("results", results).encode());
    });
  }
}
