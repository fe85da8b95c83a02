package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tiller.core.model.Affinity;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Label;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Decides random commands of every kind while the budget is ample, full or exceeded, and compares
 * the growth that they and the leader's own steps cause with the budget.
 */
class RandomBudgetTest {
  private static final long AMPLE_BUDGET_BYTES = 1L << 30;
  private static final int STEP_COUNT = 400;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final Random random = new Random();

  /** Separate, so that the seeds keep their sequences of commands. */
  private final Random exportRandom = new Random();

  static IntStream listSeeds() {
    // The further seeds revert a job during a restart.
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("tiller.test.budgetSeeds", 8)),
        IntStream.of(119, 235));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void growthStaysWithinTheBudgetAndReductionsPass(int seed) throws IOException {
    random.setSeed(seed);
    exportRandom.setSeed(seed);
    fleet.portCountPerWorker = 100;
    fleet.addWorkers(3, 100_000, "dc1");
    for (int step = 0; step < STEP_COUNT; step++) {
      long oldBytes = StateBudget.getChargeBytes(fixture.getState());
      long oldSlotGrowthBytes = fixture.getState().slotGrowthBytes;
      long budgetBytes =
          switch (random.nextInt(4)) {
            case 0 -> oldBytes + random.nextInt(2000);
            case 1 -> oldBytes / 4;
            default -> AMPLE_BUDGET_BYTES;
          };
      fixture.controller.recordStateBudget(budgetBytes);
      Command.Builder command = drawCommand();
      boolean isReduction = isReduction(command);

      CommandResult result = fixture.decideCommand(command);
      playWorkers();

      String description = "step=%d kind=%s".formatted(step, command.getKindCase());
      // The texts and further tasks of slots have an allowance; see SlotGrowthTest.
      long slotGrowthBytes = Math.max(0, fixture.getState().slotGrowthBytes - oldSlotGrowthBytes);
      assertThat(StateBudget.getChargeBytes(fixture.getState()) - slotGrowthBytes)
          .as(description)
          .isLessThanOrEqualTo(Math.max(oldBytes, budgetBytes));
      if (isReduction) {
        assertThat(result.getMessage()).as(description).doesNotContain("budget");
      }
      if (step % 20 == 0) {
        checkChargeCoversTheState(fixture.getState());
      }
    }
  }

  private boolean isReduction(Command.Builder command) {
    JobState scaled = fixture.getState().findVisibleJob(command.getScaleJob().getName());
    return switch (command.getKindCase()) {
      case STOP_JOB, STOP_TASK, REPAIR_JOB, DELETE_SECRET, REVOKE_TOKEN, DRAIN_WORKER -> true;
      case SCALE_JOB ->
          scaled != null && command.getScaleJob().getCount() < scaled.getSpec().getCount();
      default -> false;
    };
  }

  /** Failures and the passing time cause automatic reverts and scheduled launches. */
  private void playWorkers() {
    switch (random.nextInt(6)) {
      case 0, 1 -> fleet.reportUntilSettled();
      case 2 ->
          fleet.reportEnds(fixture.findTasks(task -> !Slots.isStarted(task)), StopReason.FAILED);
      case 3 -> fixture.advanceBy(20_000);
      default -> {}
    }
  }

  private static void checkChargeCoversTheState(ClusterState state) throws IOException {
    var output = new ByteArrayOutputStream();
    new Snapshot(state, 0).writeTo(output);
    ClusterState loaded = Snapshot.readFrom(new ByteArrayInputStream(output.toByteArray())).state();
    long chargeBytes = StateBudget.getChargeBytes(state);
    assertThat(StateBudget.getChargeBytes(loaded)).isEqualTo(chargeBytes);
    assertThat((long) output.size()).isLessThan(chargeBytes);
    assertThat(countStringBytes(state)).isLessThan(chargeBytes);
    assertThat(countStringBytes(loaded)).isLessThan(chargeBytes);
  }

  /** Counts each string object of the versions once, at two bytes for a character. */
  private static long countStringBytes(ClusterState state) {
    Set<String> strings = Sets.newIdentityHashSet();
    for (JobState job : state.getJobs()) {
      collectStrings(job.versions(), strings);
    }
    return strings.stream().mapToLong(string -> 2L * string.length()).sum();
  }

  private static void collectStrings(Object value, Set<String> strings) {
    switch (value) {
      case String string -> strings.add(string);
      case List<?> list -> list.forEach(element -> collectStrings(element, strings));
      case Message message ->
          message.getAllFields().values().forEach(field -> collectStrings(field, strings));
      default -> {}
    }
  }

  private Command.Builder drawCommand() {
    List<Command.KindCase> kinds = new ArrayList<>(List.of(Command.KindCase.values()));
    for (int index = 0; index < 12; index++) {
      kinds.addAll(List.of(Command.KindCase.PUT_JOB, Command.KindCase.SCALE_JOB));
    }
    Command.Builder command = null;
    while (command == null) {
      command = createCommand(kinds.get(random.nextInt(kinds.size())));
    }
    return command;
  }

  /** Returns null for a kind whose records have a limit of their own, or that has its own test. */
  private Command.@Nullable Builder createCommand(Command.KindCase kind) {
    Command.Builder command = Command.newBuilder();
    String name = "job" + random.nextInt(5);
    String workerName = "w" + random.nextInt(5);
    JobState job = fixture.getState().findVisibleJob(name);
    Message.Builder body =
        switch (kind) {
          case PUT_JOB -> command.getPutJobBuilder().setSpec(drawSpec(name));
          case SCALE_JOB -> command.getScaleJobBuilder().setName(name).setCount(random.nextInt(6));
          case STOP_JOB ->
              command
                  .getStopJobBuilder()
                  .setName(name)
                  .setPurge(random.nextBoolean())
                  .setForce(random.nextBoolean());
          case REVERT_JOB ->
              command
                  .getRevertJobBuilder()
                  .setName(name)
                  .setVersion(job == null ? 1 : job.record().getVersion() - random.nextInt(6));
          case PROMOTE_JOB -> command.getPromoteJobBuilder().setName(name);
          case DISPATCH_JOB -> command.getDispatchJobBuilder().setName(name);
          case REBALANCE_JOB -> command.getRebalanceJobBuilder().setName(name);
          case RESTART_JOB -> command.getRestartJobBuilder().setName(name);
          case REPAIR_JOB -> command.getRepairJobBuilder().setName(name);
          case STOP_TASK -> {
            Task task =
                job == null || job.slots().get(0) == null
                    ? Task.getDefaultInstance()
                    : job.slots().get(0).getTask();
            yield command.getStopTaskBuilder().setJobName(name).setTaskId(task.getId());
          }
          case DRAIN_WORKER ->
              command.getDrainWorkerBuilder().setName(workerName).setEnable(random.nextBoolean());
          case CORDON_WORKER ->
              command.getCordonWorkerBuilder().setName(workerName).setEnable(random.nextBoolean());
          case REMOVE_WORKER -> command.getRemoveWorkerBuilder().setName(workerName);
          case ENROL_WORKER -> command.getEnrolWorkerBuilder().setName("new" + random.nextInt());
          case REVOKE_WORKER -> command.getRevokeWorkerBuilder().setName("w2");
          case WORKER_BATCH ->
              command
                  .getWorkerBatchBuilder()
                  .addRegistrations(
                      Registration.newBuilder()
                          .setInfo(WorkerInfo.newBuilder().setName("new" + random.nextInt()))
                          .setIncarnation(1));
          case PUT_TOKEN ->
              command.getPutTokenBuilder().setName(name).setHash(name).setRole(Token.Role.READ);
          case REVOKE_TOKEN -> command.getRevokeTokenBuilder().setName(name);
          case PUT_SECRET ->
              command
                  .getPutSecretBuilder()
                  .setName(name)
                  .setCiphertext(ByteString.copyFrom(new byte[random.nextInt(3000)]));
          case DELETE_SECRET -> command.getDeleteSecretBuilder().setName(name);
          case PUT_NAMESPACE -> command.getPutNamespaceBuilder().setName("team");
          case DELETE_NAMESPACE -> command.getDeleteNamespaceBuilder().setName("team");
          case SET_CLUSTER_RESOURCE ->
              command.getSetClusterResourceBuilder().setName("seat").setCount(random.nextInt(3));
          default -> null;
        };
    return body == null ? null : command;
  }

  /** Each large field has few values, so that versions repeat them in every order. */
  private JobSpec.Builder drawSpec(String name) {
    JobSpec.Builder spec = createSpec(name, random.nextInt(8), 10);
    spec.getTaskBuilder().setCommand(0, "v" + random.nextInt(3)).setImage(drawText());
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("http");
    spec.getUpdateBuilder()
        .setMaxParallel(2)
        .setAutoRevert(true)
        .setProgressDeadlineMs(15_000)
        .setCanary(random.nextInt(4) / 3);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    spec.addTags(drawText()).addLabels(Label.newBuilder().setKey("key").setValue(drawText()));
    spec.addAffinities(Affinity.newBuilder().setJobName(drawText()).setWeight(1));
    if (random.nextBoolean()) {
      spec.getExportBuilder().setPortName("http").addRoutes(drawText()).addNamespaces(drawText());
      spec.getExportBuilder()
          .addClaimedRoutes(
              name + "/" + "x".repeat(exportRandom.nextInt(250)) + exportRandom.nextInt(3));
      for (int index = exportRandom.nextInt(3); index > 0; index--) {
        spec.getExportBuilder().addNamespaces("proxy" + index);
      }
    }
    switch (name) {
      case "job0" -> spec.setType(JobType.SYSTEM).setCount(0);
      case "job1" -> spec.setType(JobType.BATCH).setGang(random.nextBoolean());
      case "job2" -> {
        spec.setType(JobType.BATCH).getParametersBuilder().addOptional(drawText());
        spec.getScheduleBuilder().setCron("*/5 * * * *").setTimeZone("UTC");
      }
      default -> {}
    }
    return spec;
  }

  private String drawText() {
    return String.valueOf(random.nextInt(5) / 3).repeat(4000);
  }
}
