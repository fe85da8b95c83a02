package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.server.http.views.Discovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N713: a job whose health check fails in every task keeps its addresses. */
class FailingCheckDiscoveryTest {
  private InputFixture fixture;
  private List<Task> tasks;

  @BeforeEach
  void runTaskOnEachWorker(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    List.of("a", "b", "c").forEach(fixture::registerWorker);
    fixture.putJob("web", "'type':'system'");
    fixture.finishRollout("web");
    tasks = fixture.getTasks("web");
  }

  private List<String> listWorkers() {
    var discovery = new Discovery(fixture.getState());
    return discovery.listTasks(fixture.getState().findJob("web")).stream()
        .map(task -> discovery.renderAddress(task).worker())
        .toList();
  }

  private InputFixture.Connection startClient(String name, String onChange) {
    fixture.putJob(
        name,
        "'files':[{'path':'a','on_change':'%s','template':".formatted(onChange)
            + "'{{#services.web}}{{address}};{{/services.web}}'}]");
    return fixture.subscribeToJob(name);
  }

  @Test
  void failingTasksAreListedOnlyWhileNoneIsHealthy() {
    fixture.reportCheckFailure(tasks.get(0), CheckFailure.BELOW_THRESHOLD);
    fixture.reportCheckFailure(tasks.get(1), CheckFailure.BELOW_THRESHOLD);
    assertThat(listWorkers()).containsExactly("c");

    fixture.reportCheckFailure(tasks.get(2), CheckFailure.BELOW_THRESHOLD);
    assertThat(listWorkers()).containsExactly("a", "b", "c");

    fixture.reportTask(tasks.get(1), true, StopReason.NONE);
    assertThat(listWorkers()).containsExactly("b");
  }

  @Test
  void taskThatIsStoppingOrEndingIsNotListed() {
    tasks.forEach(task -> fixture.reportCheckFailure(task, CheckFailure.AT_THRESHOLD));
    assertThat(listWorkers()).containsExactly("b", "c");

    fixture.reportTask(tasks.get(1), false, StopReason.NONE);
    assertThat(listWorkers()).containsExactly("c");
  }

  @Test
  void proxyGetsTheFailingTasksAndNoClientIsRestarted() {
    InputFixture.Connection proxy = startClient("proxy", "SIGHUP");
    InputFixture.Connection client = startClient("client", "restart");

    tasks.forEach(task -> fixture.reportCheckFailure(task, CheckFailure.AT_THRESHOLD));
    fixture.advanceBy(2 * ServiceListing.RETENTION_NANOS / 1_000_000);

    assertThat(proxy.getContents()).last().isEqualTo("b;c;");
    assertThat(client.getContents()).containsExactly("a;b;c;");
  }
}
