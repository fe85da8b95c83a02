package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.ApplyComparison;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotCheckpoint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoredContentTest {
  /** Version 0.1.0 wrote these, with the jobs "job" and "purged". Never regenerate them. */
  private static final Path FIXTURES = Path.of("src/test/resources/fixtures");

  private final Random random = new Random(1);
  private ControllerFixture fixture = new ControllerFixture();

  static String drawText(Random random, int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 'a', 'z' + 1).forEach(text::appendCodePoint);
    return text.toString();
  }

  /** Has 5 kB of env and a file of 5 kB. */
  private JobSpec.Builder createLargeSpec(String name) {
    JobSpec.Builder spec = createSpec(name, 0, 100);
    for (int index = 100; index < 200; index++) {
      spec.getTaskBuilder().addEnv(createVariable("V" + index, drawText(random, 40)));
    }
    spec.getTaskBuilder()
        .addFiles(InlineFile.newBuilder().setPath("data").setContent(drawText(random, 5_000)));
    return spec;
  }

  private static Variable createVariable(String name, String value) {
    return Variable.newBuilder().setName(name).setValue(value).build();
  }

  /** Returns the size of the command's entry. */
  private int measureEntry(Command.Builder command) {
    assertThat(fixture.controller.decideCommand(command.build(), 1, Long.MAX_VALUE).getCode())
        .isEqualTo(Code.APPLIED);
    ProposedState.Savepoint savepoint = fixture.proposed.createSavepoint();
    fixture.runUntilSettled();
    return savepoint.entryBytes();
  }

  private static Command.Builder putJob(JobSpec.Builder spec) {
    return Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));
  }

  private static Command.Builder scaleJob(int count) {
    return Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("job").setCount(count));
  }

  private JobSpec getSpec(String name) {
    return fixture.getState().unpackSpec(fixture.getJob(name).getSpec());
  }

  private static byte[] writeSnapshot(ClusterState state) throws IOException {
    var output = new ByteArrayOutputStream();
    new Snapshot(state, 1).writeTo(output);
    return output.toByteArray();
  }

  @Test
  void versionsScalingsChildrenAndOtherJobsAddOnlyTheirDifference() throws IOException {
    JobSpec.Builder spec = createLargeSpec("job");
    assertThat(measureEntry(putJob(spec))).isGreaterThan(10_000);
    for (int version = 2; version <= 6; version++) {
      spec.getTaskBuilder().getEnvBuilder(version * 15).setValue("version " + version);
      assertThat(measureEntry(putJob(spec))).isLessThan(2_000);
    }
    InlineFile.Builder file = spec.getTaskBuilder().getFilesBuilder(0);
    file.setContent(new StringBuilder(file.getContent()).insert(2_500, "a new line").toString());
    assertThat(measureEntry(putJob(spec))).isLessThan(3_000);
    assertThat(measureEntry(scaleJob(2))).isLessThan(600);
    assertThat(getSpec("job")).isEqualTo(spec.setCount(2).build());

    spec.setName("template").setType(JobType.BATCH).getParametersBuilder().addRequired("REGION");
    assertThat(measureEntry(putJob(spec))).isLessThan(600);
    DispatchJob.Builder dispatch =
        DispatchJob.newBuilder().setName("template").addParameters(createVariable("REGION", "eu"));
    assertThat(measureEntry(Command.newBuilder().setDispatchJob(dispatch))).isLessThan(2_000);
    assertThat(getSpec(fixture.getJob("template").record().getLastChild()).getTask())
        .isEqualTo(
            spec.getTaskBuilder()
                .addEnv(0, createVariable("REGION", "eu").toBuilder().setIsArgument(true))
                .build());

    byte[] snapshot = writeSnapshot(fixture.getState());
    assertThat(snapshot.length).isLessThan(25_000);
    ClusterState loaded = Snapshot.readFrom(new ByteArrayInputStream(snapshot)).state();
    assertThat(loaded.unpackSpec(loaded.findJob("job").getSpec())).isEqualTo(getSpec("job"));
    assertThat(StateBudget.getChargeBytes(loaded))
        .isEqualTo(StateBudget.getChargeBytes(fixture.getState()));
  }

  @Test
  void appendedChangesLoadAsTheLatestContent() throws IOException {
    List<JobSpec.Builder> specs = Stream.generate(() -> createLargeSpec("")).limit(12).toList();
    var section = new ByteArrayOutputStream();
    SnapshotCheckpoint checkpoint = SnapshotCheckpoint.NONE;
    for (int round = 0; round < 200; round++) {
      String name = "job-" + random.nextInt(3);
      fixture.putJob(specs.get(random.nextInt(specs.size())).setName(name));
      if (random.nextInt(5) == 0) {
        fixture.stopJob(name, true);
      }
      checkpoint =
          checkpoint
              .appendRound(fixture.getState(), section, ListMapper.SEQUENTIAL)
              .getCheckpoint();
      var bytes = new ByteArrayOutputStream();
      section.writeTo(bytes);
      new Snapshot(fixture.getState(), round).writeLastRound(checkpoint, bytes);

      Snapshot loaded = Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray()));

      assertThat(loaded.appliedIndex()).isEqualTo(round);
      assertThat(writeSnapshot(loaded.state())).isEqualTo(writeSnapshot(fixture.getState()));
      assertThat(StateBudget.getChargeBytes(loaded.state()))
          .isEqualTo(StateBudget.getChargeBytes(fixture.getState()));
    }
  }

  @Test
  void contentIsDeletedWithItsLastReference() {
    long emptyCharge = StateBudget.getChargeBytes(fixture.getState());
    JobSpec.Builder spec = createLargeSpec("job");
    fixture.putJob(spec);
    fixture.putJob(spec.setName("copy"));
    fixture.stopJob("job", true);
    assertThat(getSpec("copy")).isEqualTo(spec.build());

    for (int version = 0; version < 20; version++) {
      fixture.putJob(createLargeSpec("copy"));
    }
    assertThat(fixture.getState().getContents().getByteCount()).isBetween(60_000L, 75_000L);
    fixture.stopJob("copy", true);
    assertThat(fixture.getState().getContents().getChunkCount()).isZero();
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isEqualTo(emptyCharge);
  }

  @Test
  void specThatItsSenderPackedEqualsTheUnpackedOne() {
    Command.Builder command = putJob(createLargeSpec("job"));
    Command packed = PackedSpec.packCommand(command.build());

    assertThat(fixture.decideCommand(packed.toBuilder()).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.decideCommand(command).getCode()).isEqualTo(Code.UNCHANGED);
  }

  @Test
  void randomTemplatesSurvivePacking() {
    for (int round = 0; round < 200; round++) {
      JobSpec.Builder spec = createSpec("job" + round % 5, 0, 100);
      for (int count = random.nextInt(12); count > 0; count--) {
        String name = drawText(random, random.nextInt(random.nextBoolean() ? 9 : 3_000));
        int length = random.nextInt(1 << random.nextInt(17));
        String value = random.nextBoolean() ? drawText(random, length) : "é".repeat(length);
        switch (random.nextInt(3)) {
          case 0 -> spec.getTaskBuilder().addCommand(value);
          case 1 -> spec.getTaskBuilder().addEnv(createVariable(name, value));
          default ->
              spec.getTaskBuilder()
                  .addFiles(
                      InlineFile.newBuilder()
                          .setPath(name)
                          .setContent(value)
                          .setExecutable(random.nextBoolean()));
        }
      }
      fixture.putJob(spec);
      assertThat(getSpec(spec.getName())).isEqualTo(spec.build());
    }
  }

  @Test
  void writeWithMissingOrForgedContentIsRejected() {
    PackedSpec packed = PackedSpec.pack(createLargeSpec("job").build());
    JobWrite.Builder write = JobVersions.writeSpec(fixture.proposed, null, packed.spec());
    assertThatThrownBy(() -> fixture.proposed.commitTransaction(write))
        .isInstanceOf(InvariantViolationException.class);

    write.addAllPutContents(packed.contents());
    write.getPutContentsBuilder(0).setData(ByteString.copyFromUtf8("other"));
    assertThatThrownBy(() -> fixture.proposed.commitTransaction(write))
        .hasMessageContaining("has another hash");
  }

  @Test
  void releasedEntriesReplayAndTheirTasksSurviveTheUpgrade() throws IOException {
    ClusterState state;
    try (InputStream snapshot = Files.newInputStream(FIXTURES.resolve("level-1.snapshot"));
        InputStream entries = Files.newInputStream(FIXTURES.resolve("level-1.entries"))) {
      state = Snapshot.readFrom(snapshot).state();
      for (Entry entry; (entry = Entry.parseDelimitedFrom(entries)) != null; ) {
        assertThat(ApplyComparison.findDifference(state, List.of(entry))).isNull();
        EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, entry);
        assertThat(outcome).isInstanceOf(EntryApplier.Applied.class);
        // A new server may take a snapshot between any two old entries.
        state = Snapshot.readFrom(new ByteArrayInputStream(writeSnapshot(outcome.state()))).state();
      }
    }
    assertThat(state.getClusterInfo().getFeatureLevel()).isEqualTo(1);
    assertThat(state.getContents().getByteCount()).isLessThan(4_000);

    fixture = new ControllerFixture(state);
    List<Task> tasks = fixture.getTasks("job");
    assertThat(fixture.getState().getClusterInfo().getFeatureLevel())
        .isEqualTo(FeatureLevels.SUPPORTED);
    assertThat(getSpec("job").getTask().getFiles(0).getContent()).hasSize(3_000);
    assertThat(fixture.putJob(getSpec("job").toBuilder()).getCode()).isEqualTo(Code.UNCHANGED);
    for (int count = 3; count < 12; count++) {
      fixture.decideCommand(scaleJob(count));
    }
    assertThat(fixture.getTasks("job")).hasSize(11).startsWith(tasks.toArray(Task[]::new));

    long revision = fixture.getJob("job").findVersion(7).getRevision();
    fixture.decideCommand(
        Command.newBuilder().setRevertJob(RevertJob.newBuilder().setName("job").setVersion(7)));
    assertThat(fixture.getJob("job").getCurrentVersion().getRevision()).isEqualTo(revision);
  }
}
