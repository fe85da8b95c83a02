package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateBudgetTest {
  private static final long BUDGET_BYTES = 1 << 20;

  private final Random random = new Random(1);
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void recordBudget() {
    fixture.controller.recordStateBudget(BUDGET_BYTES);
    fixture.registerWorker("a", 1000, 1);
  }

  private JobSpec.Builder createUniqueSpec(String name) {
    JobSpec.Builder spec = createSpec(name, 0, 100);
    String text = StoredContentTest.drawText(random, 100_000);
    spec.getTaskBuilder().addFiles(InlineFile.newBuilder().setPath("data").setContent(text));
    return spec;
  }

  private CommandResult scaleJob(String name, int count) {
    return fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count)));
  }

  /** As if a smaller server had joined. */
  private void exhaustBudget() {
    fixture.controller.recordStateBudget(1);
    fixture.runUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNamespaceTakesTheLastOfTheBudget(boolean withSecrets) throws IOException {
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
    fixture.putJob(createSpec("other", 1, 1));
    int index = 0;
    while (!withSecrets
        && fixture.putJob(createUniqueSpec("team/" + index++)).getCode() == Code.APPLIED) {}
    while (withSecrets
        && putSecret(fixture, "team/" + index++, 60_000).getCode() == Code.APPLIED) {}
    while (fixture.putJob(createSpec("team/" + index++, 0, 1)).getCode() == Code.APPLIED) {}
    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 0).writeTo(bytes);
    var reloaded =
        new ControllerFixture(
            Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state());

    assertThat(putSecret(reloaded, "team/more", 2000).getMessage())
        .contains("namespace=team", "its share");
    assertThat(reloaded.putJob(createSpec("other", 40, 1)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(putSecret(reloaded, "password", 10_000).getCode()).isEqualTo(Code.APPLIED);
  }

  private static CommandResult putSecret(ControllerFixture fixture, String name, int byteCount) {
    return fixture.decideCommand(
        Command.newBuilder()
            .setPutSecret(
                Secret.newBuilder()
                    .setName(name)
                    .setCiphertext(ByteString.copyFrom(new byte[byteCount]))));
  }

  @Test
  void unrelatedContentIsRefusedUntilAJobIsPurged() {
    for (int index = 0; index < 9; index++) {
      assertThat(fixture.putJob(createUniqueSpec("job" + index)).getCode()).isEqualTo(Code.APPLIED);
    }
    JobSpec.Builder refused = createUniqueSpec("job9");
    fixture.putJob(createUniqueSpec("last"));
    long digest = fixture.getState().getDigest();

    CommandResult result = fixture.putJob(refused);
    assertThat(result.getCode()).isEqualTo(Code.CONFLICT);
    assertThat(result.getMessage()).contains("state budget", "of 1048576 bytes");
    assertThat(fixture.getState().getDigest()).isEqualTo(digest);

    assertThat(fixture.stopJob("job0", true).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(refused).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void jobIsChargedForItsTasksBeforeTheyArePlaced() {
    assertThat(fixture.putJob(createSpec("large", 100_000, 5000)).getCode())
        .isEqualTo(Code.CONFLICT);
    fixture.putJob(createSpec("job", 5, 5000));
    assertThat(scaleJob("job", 100_000).getCode()).isEqualTo(Code.CONFLICT);
    fixture.registerWorker("b", 1000, 1);
    long chargeBytes = StateBudget.getChargeBytes(fixture.getState());

    fixture.registerWorker("b", 100_000, 1);

    assertThat(fixture.getTasks("job")).hasSize(5);
    assertThat(StateBudget.getChargeBytes(fixture.getState()) - chargeBytes).isLessThan(10);
  }

  @Test
  void systemJobIsChargedForEveryWorker() {
    for (int index = 0; index < 200; index++) {
      fixture.registerWorker("w" + index, 1, 1);
    }
    int acceptedCount = 0;
    while (fixture
            .putJob(createSpec("s" + acceptedCount, 0, 9000).setType(JobType.SYSTEM))
            .getCode()
        == Code.APPLIED) {
      assertThat(++acceptedCount).isLessThan(10);
    }
    assertThat(acceptedCount).isPositive();
  }

  @Test
  void exhaustedBudgetRefusesOnlyGrowth() {
    fixture.putJob(createSpec("job", 3, 100));
    exhaustBudget();

    EnrolWorker.Builder enrolment = EnrolWorker.newBuilder().setName("b");
    assertThat(fixture.decideCommand(Command.newBuilder().setEnrolWorker(enrolment)).getCode())
        .isEqualTo(Code.CONFLICT);
    fixture.registerWorker("c", 1000, 1);
    assertThat(fixture.getState().getWorkers().size()).isEqualTo(1);

    long failedId = fixture.getTasks("job").getFirst().getId();
    fixture.reportTask(fixture.getTasks("job").getFirst(), StopReason.FAILED);
    assertThat(fixture.getTasks("job")).hasSize(3).noneMatch(task -> task.getId() == failedId);
    fixture.registerWorker("a", 1000, 2);
    assertThat(fixture.getState().findWorker("a").incarnation()).isEqualTo(2);
    RevokeWorker.Builder revocation = RevokeWorker.newBuilder().setName("a");
    assertThat(fixture.decideCommand(Command.newBuilder().setRevokeWorker(revocation)).getCode())
        .isEqualTo(Code.APPLIED);
    assertThat(scaleJob("job", 2).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.stopJob("job", false).getCode()).isEqualTo(Code.APPLIED);
    assertThat(fixture.stopJob("job", true).getCode()).isEqualTo(Code.APPLIED);
  }

  /** N1940. Each login copies the namespaces of its rule. */
  @Test
  void tokenIsChargedForItsNamespaces() {
    long chargeBytes = StateBudget.getChargeBytes(fixture.getState());
    Command.Builder command = Command.newBuilder();
    command.getPutTokenBuilder().setName("wide").setHash("hash");
    for (int index = 0; index < 200; index++) {
      fixture.decideCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team" + index)));
      command.getPutTokenBuilder().addNamespaces("team" + index);
    }

    assertThat(fixture.decideCommand(command).getCode()).isEqualTo(Code.APPLIED);
    assertThat(StateBudget.getChargeBytes(fixture.getState()) - chargeBytes).isGreaterThan(10_000);

    command.getRevokeTokenBuilder().setName("wide");
    fixture.decideCommand(command);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isEqualTo(chargeBytes);
  }

  /** N1941. */
  @Test
  void slotsOfAnEarlierVersionKeepTheirCharge() {
    JobSpec.Builder spec = createSpec("job", 100, 1);
    for (int index = 0; index < 16; index++) {
      NamedCount seat = NamedCounts.createEntry("seat" + index, 1);
      spec.getTaskBuilder().getResourcesBuilder().addClusterResources(seat);
      fixture.decideCommand(
          Command.newBuilder().setSetClusterResource(seat.toBuilder().setCount(100)));
    }
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    long chargeBytes = StateBudget.getChargeBytes(fixture.getState());

    spec.getUpdateBuilder().setCanary(1);
    spec.getTaskBuilder().getResourcesBuilder().clearClusterResources();
    fixture.putJob(spec);

    assertThat(fixture.getTasks("job").getLast().getClusterResourcesCount()).isEqualTo(16);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isGreaterThanOrEqualTo(chargeBytes);
  }

  /** O8. */
  @Test
  void knownWorkerRegistersWithMoreAttributesFarBeyondTheBudget() {
    exhaustBudget();
    WorkerInfo upgraded =
        fixture.getState().findWorker("a").info().toBuilder()
            .addAttributes(Capabilities.createAttribute(Capabilities.EXEC))
            .build();

    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(upgraded).setIncarnation(1)));

    assertThat(fixture.getState().findWorker("a").info()).isEqualTo(upgraded);
  }

  @Test
  void scheduledLaunchBeyondTheBudgetIsSkippedAndReported() {
    JobSpec.Builder spec = createSpec("cron", 1, 100).setType(JobType.BATCH);
    spec.getScheduleBuilder().setCron("* * * * *").setTimeZone("UTC");
    fixture.putJob(spec);
    exhaustBudget();

    fixture.advanceBy(61_000);
    assertThat(fixture.getState().getJobCount()).isEqualTo(1);
    assertThat(fixture.getJob("cron").record().getBlockedReason())
        .contains("skipped", "state budget");

    fixture.controller.recordStateBudget(BUDGET_BYTES);
    fixture.advanceBy(61_000);
    assertThat(fixture.getState().getJobCount()).isEqualTo(2);
    assertThat(fixture.getJob("cron").record().getBlockedReason()).isEmpty();
  }

  @Test
  void idempotencyRecordsOfRefusalsAreBoundedByTheirBytes() {
    ScaleJob.Builder scale = ScaleJob.newBuilder().setName("x".repeat(1000));
    for (int index = 1; index <= 1000; index++) {
      IdempotencyKey.Builder key = IdempotencyKey.newBuilder().setLow(index);
      fixture.decideCommand(Command.newBuilder().setScaleJob(scale).setIdempotencyKey(key));
      fixture.advanceBy(10);
    }

    assertThat(fixture.getState().getPreviousGeneration().records().size()).isBetween(1, 100);
  }

  /** An element takes far more heap than its few serialized bytes. */
  @Test
  void everyListOfASpecIsChargedByItsElements() {
    JobSpec.Builder spec = createSpec("job", 0, 100);
    checkLists(spec, edit -> edit.accept(spec), spec);
  }

  @Test
  void everyStringOfASpecIsChargedOnceForAllVersions() {
    JobSpec.Builder spec = createSpec("job", 9, 100);
    fillStrings(spec, "x".repeat(10_000));
    // These are stored as chunks.
    spec.setName("job")
        .setType(JobType.BATCH)
        .getTaskBuilder()
        .clearCommand()
        .clearEnv()
        .clearFiles();
    ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(JobVersions.writeSpec(proposed, null, spec.build()));
    long chargeBytes = StateBudget.getChargeBytes(proposed.getState());
    assertThat(chargeBytes).isGreaterThan(2L * spec.build().getSerializedSize());

    for (int count = 8; count > 0; count--) {
      JobState job = proposed.getState().findJob("job");
      proposed.commitTransaction(
          JobVersions.writeSpec(proposed, job, spec.setCount(count).build()));
      assertThat(StateBudget.getChargeBytes(proposed.getState())).isEqualTo(chargeBytes);
    }
  }

  /** Sets every string field, in {@code message} and below. */
  private static void fillStrings(Message.Builder message, String text) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      Object value = text;
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        Message.Builder child = message.newBuilderForField(field);
        fillStrings(child, text);
        value = child.build();
      } else if (field.getType() != FieldDescriptor.Type.STRING) {
        continue;
      }
      if (field.isRepeated()) {
        message.addRepeatedField(field, value);
      } else {
        message.setField(field, value);
      }
    }
  }

  private interface Editor {
    /** Applies {@code edit} to the builder of one message within the spec. */
    void editMessage(Consumer<Message.Builder> edit);
  }

  private static void checkLists(Message.Builder message, Editor editor, JobSpec.Builder spec) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      Message.Builder child = nested ? message.newBuilderForField(field) : null;
      if (field.isRepeated() && (nested || field.getType() == FieldDescriptor.Type.STRING)) {
        long before = computeCharge(spec);
        editor.editMessage(parent -> parent.addRepeatedField(field, nested ? child.build() : "x"));
        assertThat(computeCharge(spec) - before).as(field.getFullName()).isGreaterThan(40);
      }
      if (nested) {
        checkLists(
            child, edit -> editor.editMessage(parent -> editChild(parent, field, edit)), spec);
      }
    }
  }

  private static void editChild(
      Message.Builder parent, FieldDescriptor field, Consumer<Message.Builder> edit) {
    edit.accept(
        field.isRepeated()
            ? parent.getRepeatedFieldBuilder(field, 0)
            : parent.getFieldBuilder(field));
  }

  private static long computeCharge(JobSpec.Builder spec) {
    ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(JobVersions.writeSpec(proposed, null, spec.build()));
    return StateBudget.getChargeBytes(proposed.getState());
  }

  @Test
  void scaleDownOfAJobWhoseDependencyHadFailedStaysWithinTheBudget() {
    JobSpec.Builder dependency = createSpec("import", 1, 2000).setType(JobType.BATCH);
    fixture.putJob(dependency);
    fixture.stopJob("import", false);
    fixture.putJob(createSpec("plan", 1_500, 1).setType(JobType.BATCH).addDependsOn("import"));
    assertThat(fixture.getJob("plan").record().getFailed()).isTrue();
    fixture.putJob(createSpec("other", 1_500, 2000));
    fixture.putJob(dependency);

    assertThat(scaleJob("plan", 1_499).getCode()).isEqualTo(Code.APPLIED);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isLessThan(BUDGET_BYTES);
  }
}
