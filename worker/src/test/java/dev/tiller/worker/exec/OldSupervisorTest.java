package dev.tiller.worker.exec;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.worker.supervisor.MessageChannel;
import dev.tiller.worker.supervisor.StoredResults;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.SupervisorEvent;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OldSupervisorTest {
  @Test
  void supervisorWithoutARawClockIsRefusedIfItHasTasks(@TempDir Path directory) throws Exception {
    Attached.Builder attached = Attached.newBuilder().setVersion("0.2.0");
    attached.addTasksBuilder().setLaunch(createLaunch(1));
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    ProcessHandle process = ProcessHandle.current();

    try (var _ = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        var driver =
            new ExecDriver(
                new MessageChannel<>(SocketChannel.open(address), SupervisorEvent.parser()),
                attached.build(),
                ExecSettings.getDefaultInstance(),
                new StoredResults(new WorkerDirectory(directory)))) {
      assertThatThrownBy(() -> driver.refuseOldSupervisor(process))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("pid=%d has a version before 0.3.0", process.pid())
          .hasMessageContaining("drain the worker");
    }
  }
}
