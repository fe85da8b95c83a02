package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.Worker;
import dev.tiller.server.http.views.Discovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentWorkerDiscoveryTest {
  private InputFixture fixture;

  @BeforeEach
  void runTaskOnEachWorker(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    List.of("a", "b", "c").forEach(fixture::registerWorker);
    fixture.putJob("web", "'type':'system','lease':'5m'");
    fixture.finishRollout("web");
  }

  private List<String> listWorkers(String jobName) {
    var discovery = new Discovery(fixture.getState());
    return discovery.listTasks(fixture.getState().findJob(jobName)).stream()
        .map(task -> discovery.renderAddress(task).worker())
        .toList();
  }

  @Test
  void tasksStayListedWithinTheirLeasesWhileAllWorkersAreSilent() {
    fixture.putJob(
        "proxy",
        "'lease':'5m','files':[{'path':'a','on_change':'SIGHUP','template':"
            + "'{{#services.web}}{{address}};{{/services.web}}'}]");
    InputFixture.Connection proxy = fixture.subscribeToJob("proxy");

    fixture.silenceWorkers(35_000);

    assertThat(fixture.getState().findWorker("a").status()).isEqualTo(Worker.Status.DOWN);
    assertThat(listWorkers("web")).containsExactly("a", "b", "c");
    assertThat(proxy.getContents()).containsExactly("a;b;c;");

    fixture.silenceWorkers(310_000);
    assertThat(listWorkers("web")).isEmpty();
  }

  @Test
  void tasksOfASilentMajorityStayAndThoseOfASilentMinorityLeave() {
    fixture.silenceWorkers(35_000, "a");
    assertThat(listWorkers("web")).containsExactly("a", "b", "c");

    fixture.silenceWorkers(35_000, "a", "b");
    assertThat(listWorkers("web")).containsExactly("a", "b");
  }

  @Test
  void onlyTaskOfAJobStaysUnlessItsWorkerIsRevoked() {
    fixture.putJob("single", "'lease':'5m'");
    fixture.finishRollout("single");
    String name = listWorkers("single").getFirst();

    fixture.silenceWorkers(
        35_000,
        listWorkers("web").stream().filter(other -> !other.equals(name)).toArray(String[]::new));
    assertThat(listWorkers("web")).doesNotContain(name);
    assertThat(listWorkers("single")).containsExactly(name);

    fixture.decideCommand(
        Command.newBuilder().setRevokeWorker(RevokeWorker.newBuilder().setName(name)));
    assertThat(listWorkers("single")).isEmpty();
  }

  @Test
  void workersThatWereSwitchedOffEarlierMakeNoMajority() {
    List.of("off-1", "off-2", "off-3").forEach(fixture::registerWorker);
    fixture.silenceWorkers(310_000, "a", "b", "c");
    List.of("a", "b", "c").forEach(fixture::registerWorker);

    fixture.silenceWorkers(35_000, "a", "b");

    assertThat(listWorkers("web")).containsExactly("a", "b");
  }
}
