package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LargeCommandTest extends DirectedTest {
  private static final int COMMAND_BYTES = 100_000;

  @Test
  void serverQueuesFewBytesOnALinkThatDeliversNothingYet() {
    startCluster(3, 1);
    Server origin = getFollower();
    var queuedBytes = new AtomicLong();
    Runnable deliver =
        faults.delayMessages(
            origin,
            message -> {
              boolean isLarge = message.getCommands().getSerializedSize() > COMMAND_BYTES;
              queuedBytes.addAndGet(isLarge ? message.getSerializedSize() : 0);
              return isLarge;
            });
    List<Clients.Write> writes = new ArrayList<>();
    for (int index = 0; index < 15; index++) {
      JobSpec.Builder spec =
          setCommand(Jobs.createService("job-" + index, 0), "x".repeat(COMMAND_BYTES));
      writes.add(cluster.clients.createWrite(Jobs.putJob(spec)));
      cluster.clients.sendWrite(writes.getLast(), origin);
    }
    cluster.runFor(3 * SECOND / 2);
    deliver.run();

    assertThat(queuedBytes.get()).isBetween(1L, 3L * COMMAND_BYTES);
    assertThat(writes).allMatch(write -> awaitResult(write).getCode() == Code.APPLIED);
  }
}
