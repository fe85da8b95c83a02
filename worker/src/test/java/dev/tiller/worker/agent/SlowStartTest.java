package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.worker.agent.InMemoryGateways.Session;
import dev.tiller.worker.driver.TaskRuntime;
import dev.tiller.worker.driver.TaskSupervisor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N2060: an update or a drain waits for a task's first report, also if its start hangs. */
final class SlowStartTest {
  private final InMemoryGateways gateways = new InMemoryGateways();
  private final List<TaskRuntime.ProcessListener> listeners = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, waiting for the program to start", "1, waiting for the check of its volume"})
  void hangingStartIsReportedAfterTenSeconds(long volumeId, String expectedDetail) {
    Session primary = launchTask(createLaunch(1).setVolumeId(volumeId));

    gateways.loop.advanceMillis(9_999);
    assertThat(listReports(primary)).isEmpty();
    gateways.loop.advanceMillis(10_001);

    assertThat(listReports(primary))
        .isNotEmpty()
        .allMatch(report -> report.getPreparing() && report.getReportNumber() > 0)
        .allMatch(report -> report.getDetail().equals(expectedDetail));
  }

  @Test
  void startIsReportedAfterTheWait() {
    Session primary = launchTask(createLaunch(1));
    gateways.loop.advanceMillis(20_000);
    assertThat(listReports(primary).getLast().getPreparing()).isTrue();

    listeners.getFirst().onStarted();
    gateways.loop.advanceMillis(20_000);

    assertThat(listReports(primary).getLast().getHealthy()).isTrue();
  }

  /** Late inputs mean slow servers, where the report of the start would be late too. */
  @Test
  void waitForInputsIsNotReported() {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFilesBuilder().setPath("conf").setTemplate(true);
    Session primary = launchTask(launch);

    gateways.loop.advanceMillis(30_000);

    assertThat(listReports(primary)).isEmpty();
  }

  private Session launchTask(TaskLaunch.Builder launch) {
    gateways.volumeStore = new HangingVolumeStore();
    var driver = new TaskSupervisor(gateways.loop, new HangingRuntime());
    Agent agent = gateways.startAgent("w", driver, true);
    gateways.loop.advanceMillis(0);
    Session primary = gateways.getSession(agent.getPrimaryServerId());
    gateways.grantVersion = 1;
    primary.deliverMessage(
        GatewayMessage.newBuilder()
            .setAssignment(Assignment.newBuilder().setVersion(1).addLaunches(launch)));
    return primary;
  }

  private static List<TaskReport> listReports(Session session) {
    return session.received.stream()
        .flatMap(message -> message.getReports().getReportsList().stream())
        .toList();
  }

  private static final class HangingVolumeStore implements VolumeStore {
    @Override
    public void attachListener(Consumer<VolumeInventory> listener) {}

    @Override
    public void prepareVolume(TaskLaunch launch, Consumer<TaskReport> callback) {}

    @Override
    public void writeManifests(List<VolumeManifest> manifests) {}

    @Override
    public void deleteVolumes(List<Long> volumeIds) {}
  }

  private final class HangingRuntime implements TaskRuntime, TaskRuntime.TaskProcess {
    @Override
    public TaskProcess createProcess(TaskLaunch launch, ProcessListener listener) {
      listeners.add(listener);
      return this;
    }

    @Override
    public void armWatchdog(long deadlineNanos) {}

    @Override
    public void disarmWatchdog() {}

    @Override
    public void start() {}

    @Override
    public void sendStopSignal(StopReason reason) {}

    @Override
    public void killProcess(StopReason reason) {}

    @Override
    public void updateFiles(List<InlineFile> files, List<String> signals) {}

    @Override
    public void checkHealth(HealthListener listener) {}
  }
}
