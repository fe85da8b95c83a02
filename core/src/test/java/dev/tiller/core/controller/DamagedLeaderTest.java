package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.EntryApplier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A definition that has changed in the leader's memory is not copied to the other servers. */
class DamagedLeaderTest {
  /** Changes the array behind a ByteString. */
  private static final class BitFlipper extends ByteOutput {
    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void write(ByteBuffer bytes) {}

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      bytes[offset + length / 2] ^= 1;
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {}
  }

  private final ControllerFixture fixture = new ControllerFixture();
  private final JobSpec.Builder spec = createSpec("job", 1, 100).setType(JobType.BATCH);

  private void damageVersion(int index) {
    JobState job = fixture.getJob("job");
    List<JobVersion> versions = new ArrayList<>(job.versions());
    JobVersion.Builder version = versions.get(index).toBuilder();
    version.getSpecBuilder().getTaskBuilder().setCommand(0, "damaged");
    versions.set(index, version.build());
    var damaged =
        new JobState(job.name(), job.record(), versions, job.slots(), job.storedSummary());
    fixture.proposed.transformState(state -> state.withJob(damaged));
  }

  @ParameterizedTest
  @ValueSource(strings = {"scale", "stop", "restart", "revert", "dispatch"})
  void entryThatCopiesADamagedVersionIsRejected(String kind) {
    Command.Builder command = Command.newBuilder();
    switch (kind) {
      case "scale" -> command.getScaleJobBuilder().setName("job").setCount(2);
      case "stop" -> command.getStopJobBuilder().setName("job");
      case "restart" -> command.getRestartJobBuilder().setName("job");
      case "revert" -> command.getRevertJobBuilder().setName("job").setVersion(1);
      default -> {
        command.getDispatchJobBuilder().setName("job");
        spec.getParametersBuilder().addOptional("REGION");
      }
    }
    fixture.putJob(spec);
    fixture.putJob(spec.setPriority(60));
    // Only a proposed state that defers its hashes, as that of every leader does, records its
    // reads.
    fixture.proposed.deferHashes();
    damageVersion(kind.equals("revert") ? 0 : 1);

    fixture.controller.decideCommand(command.build(), 1, fixture.proposed.getSequence());

    assertThat(EntryApplier.applyEntry(fixture.getState(), fixture.proposed.sealEntry()))
        .isInstanceOf(EntryApplier.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource({
    "4, DRAINED, false",
    "4, WORKER_INELIGIBLE, false",
    "4, PREEMPTED, false",
    "4, UPDATED, true",
    "4, SCALED_DOWN, false",
    "4, JOB_STOPPED, true",
    "3, UPDATED, false"
  })
  void stopThatADamagedWorkerMayCauseIsRejected(int level, StopReason reason, boolean applies) {
    var leader = new ControllerFixture(level);
    leader.registerWorker("a", 1000, 1);
    leader.putJob(spec);
    leader.proposed.deferHashes();
    WorkerState worker = leader.getState().findWorker("a");
    WorkerState damaged =
        worker.withWorker(worker.worker().toBuilder().setDrainDeadlineAtMs(1).build(), 1);
    leader.proposed.transformState(state -> state.withWorker(damaged));
    Slot.Builder slot = leader.getJob("job").slots().get(0).toBuilder();
    slot.getTaskBuilder().setStopReason(reason);

    leader.proposed.commitTransaction(JobWrite.newBuilder().setName("job").addPutSlots(slot));

    assertThat(EntryApplier.applyEntry(leader.getState(), leader.proposed.sealEntry()))
        .isInstanceOf(applies ? EntryApplier.Applied.class : EntryApplier.Rejected.class);
  }

  @Test
  void dispatchCopiesNoDamagedContent() throws IOException {
    spec.getParametersBuilder().addOptional("REGION");
    spec.getTaskBuilder().setCommand(0, "x".repeat(1000));
    fixture.putJob(spec);
    ContentId id = ContentId.listIds(fixture.getJob("job").getSpec().getTask()).getFirst();
    UnsafeByteOperations.unsafeWriteTo(
        fixture.proposed.getState().getContents().getData(id), new BitFlipper());
    Command.Builder command = Command.newBuilder();
    command.getDispatchJobBuilder().setName("job").addParametersBuilder().setName("REGION");

    assertThat(fixture.decideCommand(command).getCode()).isEqualTo(Code.INTERNAL_ERROR);
    assertThat(fixture.getState().getJobCount()).isOne();
  }
}
