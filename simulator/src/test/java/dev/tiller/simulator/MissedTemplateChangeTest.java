package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N724: a file lists a job that is down, and another that changes while the agent is away. */
class MissedTemplateChangeTest extends DirectedTest {
  enum Change {
    NONE,
    SCALING,
    RESTART_IN_PLACE
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, task_id, 1",
    "SCALING, address, 2",
    "RESTART_IN_PLACE, task_id, 2",
    "RESTART_IN_PLACE, address, 1"
  })
  void serverThatLacksOneJobsAddressShowsAnothersChange(
      Change change, String field, int expectedRunCount) {
    startCluster(3, 3);
    runJob(createPinnedService("db", 0));
    runJob(createPinnedService("cache", 1));
    JobSpec.Builder client = createPinnedService("client", 2);
    client
        .getTaskBuilder()
        .addFilesBuilder()
        .setPath("config")
        .setContent(
            "{{#services.db}}{{address}}{{/services.db}} {{#services.cache}}{{%s}};{{/services.cache}}"
                .formatted(field))
        .setTemplate(true)
        .setOnChange("restart");
    runJob(client);
    cluster.machines.get(0).shutDown();
    cluster.runFor(5 * SECOND);
    // No server retains the address of db after these restarts.
    for (Server server : cluster.servers) {
      server.crashProcess(true);
      server.start();
      cluster.runFor(5 * SECOND);
    }
    assertThat(getRuns("client")).hasSize(1);

    Machine machine = cluster.machines.get(2);
    machine.crashAgent();
    switch (change) {
      case NONE -> {}
      case SCALING -> execute(Jobs.scaleJob("cache", 2));
      case RESTART_IN_PLACE ->
          execute(Jobs.putJob(setCommand(createPinnedService("cache", 1), "v2")));
    }
    cluster.runFor(3 * SECOND);
    machine.start();
    cluster.runFor(5 * SECOND);

    assertThat(getRuns("client")).hasSize(expectedRunCount);
    execute(Jobs.stopJob("client", false));
    cluster.machines.get(0).start();
  }

  private static JobSpec.Builder createPinnedService(String name, int workerIndex) {
    JobSpec.Builder spec = Jobs.createService(name, 1);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("main");
    return Jobs.addConstraint(spec, "name", Constraint.Operator.EQUAL, "w" + workerIndex);
  }
}
