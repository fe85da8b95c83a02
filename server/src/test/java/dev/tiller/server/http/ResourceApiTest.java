package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N1541: a counted resource is not deleted by mistake while a job needs it. */
class ResourceApiTest {
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  private static void createResourceAndJob(String name) {
    api.cluster.execute(Api.putResource(name, 2));
    String job =
        "{\"command\": [\"run\"], \"resources\": {\"cluster\": {\"%s\": 1}}}".formatted(name);
    assertThat(api.sendRequest("PUT", "/v1/jobs/" + name, job).body()).contains("created");
  }

  private static HttpResponse<String> deleteResource(String nameAndQuery) {
    return api.sendRequest("DELETE", "/v1/resources/" + nameAndQuery, null);
  }

  @Test
  void deletionIsRefusedUntilTheJobIsStopped() {
    createResourceAndJob("solver");

    HttpResponse<String> refusal = deleteResource("solver");
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains("job=solver uses resource=solver");

    assertThat(api.sendRequest("DELETE", "/v1/jobs/solver", null).statusCode()).isEqualTo(200);
    assertThat(deleteResource("solver").body()).contains("updated");
  }

  @Test
  void forceDeletesAResourceInUseAndAnAbsentOneIsUnchanged() {
    createResourceAndJob("database");

    assertThat(deleteResource("database?force=true").body()).contains("updated");
    assertThat(deleteResource("database").body()).contains("unchanged");
  }
}
