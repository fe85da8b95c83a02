package dev.tiller.worker.exec;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.MessageChannel;
import dev.tiller.worker.supervisor.StoredResults;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.SupervisorEvent;
import dev.tiller.worker.wire.SupervisorRequest;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportMaskTest {
  @Test
  void reportsOfAnOldSupervisorAreMasked(@TempDir Path directory) throws Exception {
    TaskLaunch.Builder retained = createLaunch(1);
    retained
        .getTemplateBuilder()
        .addFiles(InlineFile.newBuilder().setTemplate(true).setContent("key=retained-value"));
    Attached.Builder attached = Attached.newBuilder().setVersion("0.2.0");
    attached.addTasksBuilder().setLaunch(retained).setReport(createReport(1, "retained-value!"));
    TaskLaunch.Builder started = addVariable(createLaunch(2), "PW", "variable-value");
    started.getTemplateBuilder().addSecrets(SecretVariable.newBuilder().setName("PW"));
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    BlockingQueue<String> details = new LinkedBlockingQueue<>();

    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        var driver =
            new ExecDriver(
                new MessageChannel<>(SocketChannel.open(address), SupervisorEvent.parser()),
                attached.build(),
                ExecSettings.getDefaultInstance(),
                new StoredResults(new WorkerDirectory(directory)));
        var supervisor = new MessageChannel<>(server.accept(), SupervisorRequest.parser())) {
      assertThat(driver.attachListener(report -> details.add(report.getDetail())))
          .extracting(task -> task.report().getDetail())
          .containsExactly("<redacted>!");
      driver.addSecretValues(2, List.of("rendered-value"));
      driver.startTask(started.build());
      driver.updateFiles(2, List.of(), List.of(), List.of("updated-value"));
      Thread.ofPlatform().daemon().start(() -> driver.deliverReports(Runnable::run));

      supervisor.sendMessage(
          SupervisorEvent.newBuilder()
              .setReport(createReport(2, "variable-value, rendered-value, updated-value"))
              .build());

      assertThat(details.poll(30, TimeUnit.SECONDS))
          .isEqualTo("<redacted>, <redacted>, <redacted>");
    }
  }

  private static TaskReport createReport(long taskId, String detail) {
    return TaskReport.newBuilder().setTaskId(taskId).setDetail(detail).build();
  }
}
