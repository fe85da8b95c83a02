package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules between the partitions of one round. Each test puts its steps into one round. */
class PartitionedRoundsTest {
  private final Fleet fleet = createFleet(ListMapper.SEQUENTIAL);
  private final ControllerFixture fixture = fleet.fixture;
  private long expectedFailedJoinCount;

  private static Fleet createFleet(ListMapper mapper) {
    var fleet = new Fleet();
    fleet.portCountPerWorker = 100;
    fleet.fixture.isPartitioned = true;
    fleet.fixture.mapper = mapper;
    fleet.fixture.changeLeader();
    return fleet;
  }

  /** A failed join is repeated serially, which would hide a missing rule. */
  @AfterEach
  void checkJoins() {
    assertThat(fixture.counters.failedJoins.sum()).isEqualTo(expectedFailedJoinCount);
    assertThat(fixture.counters.failedPartitionSteps.sum()).isZero();
    assertThat(fixture.counters.partitionedSteps.sum() + fixture.counters.repeatedSteps.sum())
        .isPositive();
  }

  private static String findName(String prefix, int partition) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> prefix + "-" + number)
        .filter(name -> JobPartitions.getIndex(name) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> listNamesByPartition(String prefix) {
    return IntStream.range(0, JobPartitions.COUNT)
        .mapToObj(partition -> findName(prefix, partition))
        .toList();
  }

  private static Command.Builder createPut(JobSpec.Builder spec) {
    return Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));
  }

  private static Command.Builder createScale(String name, int count) {
    return Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count));
  }

  private static Command.Builder createStop(String name, boolean purge) {
    return Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name).setPurge(purge));
  }

  private static IdempotencyKey createKey(long number) {
    return IdempotencyKey.newBuilder().setLow(number).build();
  }

  private List<Code> decideInOneRound(List<Command.Builder> commands) {
    List<Supplier<CommandResult>> results = commands.stream().map(fixture::submitCommand).toList();
    fixture.runUntilSettled();
    return results.stream().map(result -> result.get().getCode()).toList();
  }

  /** Submits the jobs, and returns their evaluations unanswered. */
  private List<Evaluation> collectEvaluations(List<JobSpec.Builder> specs) {
    fixture.plannerIds = List.of(2);
    specs.forEach(fleet::submitJob);
    fixture.runUntilSettled();
    fixture.plannerIds = List.of(ControllerFixture.LOCAL_PLANNER_ID);
    List<Evaluation> evaluations = List.copyOf(fixture.evaluations);
    fixture.evaluations.clear();
    return evaluations;
  }

  private void addPlan(Evaluation evaluation, int workerId) {
    fixture.controller.addPlan(
        Plan.newBuilder()
            .setEvaluationId(evaluation.getId())
            .setSequence(fixture.getState().getSequence())
            .addWorkerIds(workerId)
            .build());
  }

  private List<Task> listTasks() {
    return fixture.findTasks(_ -> true);
  }

  @Test
  void independentJobsNeedNoSerialStep() {
    fleet.addWorkers(JobPartitions.COUNT, 1000, "dc1");
    List<String> names = listNamesByPartition("job");
    List<Evaluation> evaluations =
        collectEvaluations(names.stream().map(name -> createSpec(name, 1, 1000)).toList());
    for (int index = 0; index < names.size(); index++) {
      addPlan(evaluations.get(index), index);
    }
    fixture.runUntilSettled();
    fleet.reportUntilSettled();

    for (String name : names) {
      JobSpec.Builder spec = createSpec(name, 1, 1000);
      spec.getTaskBuilder().setCommand(0, "v2");
      fleet.submitJob(spec);
    }
    fleet.reportUntilSettled();

    assertThat(listTasks())
        .hasSize(16)
        .allMatch(task -> task.getJobVersion() == 2 && task.getHealthy());
    assertThat(fixture.counters.repeatedSteps.sum()).isZero();
  }

  @Test
  void plansOfSeveralPartitionsShareNoCapacity() {
    fleet.addWorkers(1, 1000, "dc1");
    List<String> names = listNamesByPartition("job").reversed();

    collectEvaluations(names.stream().map(name -> createSpec(name, 1, 400)).toList())
        .forEach(evaluation -> addPlan(evaluation, 0));
    fixture.runUntilSettled();

    assertThat(names.stream().filter(name -> !fixture.getTasks(name).isEmpty()))
        .containsExactlyElementsOf(names.subList(0, 2));
  }

  @Test
  void largerSuccessorsOfSeveralPartitionsShareNoCapacity() {
    fleet.addWorkers(1, 2000, "dc1");
    List<String> names = listNamesByPartition("job");
    names.forEach(name -> fleet.runJob(createSpec(name, 1, 100)));

    decideInOneRound(names.stream().map(name -> createPut(createSpec(name, 1, 300))).toList());

    assertThat(fleet.getWorker(0).usage().cpuMillis()).isEqualTo(2000);
  }

  @Test
  void successorsOfSeveralPartitionsShareNoPort() {
    fleet.addWorkers(1, 2000, "dc1");
    List<JobSpec.Builder> specs = new ArrayList<>();
    for (String name : listNamesByPartition("job")) {
      JobSpec.Builder spec = createSpec(name, 1, 100);
      spec.getTaskBuilder().getResourcesBuilder().addPortNames("http");
      fleet.runJob(spec);
      specs.add(spec);
    }

    specs.forEach(spec -> spec.getTaskBuilder().getResourcesBuilder().addStaticPorts(80));
    decideInOneRound(specs.stream().map(PartitionedRoundsTest::createPut).toList());

    assertThat(fixture.findTasks(task -> task.getPortsList().contains(80))).hasSize(1);
  }

  @Test
  void planTakesNoCapacityThatIsDueToABlockedJob() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.runJob(createSpec("old", 1, 1000));
    fleet.runJob(createSpec("blocked", 600, 1000));
    Evaluation late = collectEvaluations(List.of(createSpec("late", 1, 1000))).getFirst();
    fixture.stopJob("old", false);
    // The offer to a large job is bulk work, which this makes wait.
    fixture.controller.limitBulkOrders(0);
    fleet.reportChanges();

    addPlan(late, 0);
    fixture.runUntilSettled();
    fixture.controller.limitBulkOrders(Integer.MAX_VALUE);
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("blocked")).hasSize(1);
    assertThat(fixture.getTasks("late")).isEmpty();
  }

  private static Command createEnd(Task task) {
    Command.Builder command = Command.newBuilder();
    var reports = command.getWorkerBatchBuilder().addReportsBuilder();
    reports.getSessionBuilder().setWorkerId(task.getWorkerId()).setIncarnation(1);
    reports.addReportsBuilder().setTaskId(task.getId()).setStopReason(StopReason.JOB_STOPPED);
    return command.build();
  }

  @Test
  void planTakesNoCapacityThatALargeJobClaims() {
    fleet.addWorkers(6, 100, "dc1");
    List<Evaluation> evaluations =
        collectEvaluations(
            List.of(createSpec("large", 600, 1).setPriority(90), createSpec("small", 1, 100)));

    evaluations.stream()
        .filter(evaluation -> evaluation.getJobName().equals("small"))
        .forEach(evaluation -> addPlan(evaluation, 0));
    fixture.runUntilSettled();

    assertThat(evaluations).hasSize(2);
    assertThat(fixture.getTasks("small")).isEmpty();
  }

  @Test
  void jobsOfEqualPriorityWaitInTheOrderOfTheirCommands() {
    List<String> names = listNamesByPartition("job").reversed();
    decideInOneRound(names.stream().map(name -> createPut(createSpec(name, 1, 1000))).toList());

    fleet.addWorkers(3, 1000, "dc1");

    assertThat(names.stream().filter(name -> !fixture.getTasks(name).isEmpty()))
        .containsExactlyElementsOf(names.subList(0, 3));
  }

  @Test
  void quotaHoldsAcrossPartitions() {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("team").setQuotaCpuMillis(500)));

    List<Code> codes =
        decideInOneRound(
            listNamesByPartition("team/job").stream()
                .map(name -> createPut(createSpec(name, 1, 100)))
                .toList());

    assertThat(codes.subList(0, 5)).containsOnly(Code.APPLIED);
    assertThat(codes.subList(5, 16)).containsOnly(Code.CONFLICT);
  }

  @Test
  void commandUsesTheQuotaThatAnotherPartitionHasFreed() {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("team").setQuotaCpuMillis(100)));
    String oldName = findName("team/old", 9);
    fixture.putJob(createSpec(oldName, 1, 100));

    List<Code> codes =
        decideInOneRound(
            List.of(
                createScale(oldName, 0), createPut(createSpec(findName("team/new", 2), 1, 100))));

    assertThat(codes).containsOnly(Code.APPLIED);
  }

  @Test
  void stateBudgetHoldsAcrossPartitions() {
    long budgetBytes = 10_000;
    fixture.controller.recordStateBudget(budgetBytes);

    List<Code> codes =
        decideInOneRound(
            listNamesByPartition("job").stream()
                .map(name -> createPut(createSpec(name, 1, 100)))
                .toList());

    assertThat(codes).contains(Code.APPLIED, Code.CONFLICT);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isLessThanOrEqualTo(budgetBytes);
  }

  @Test
  void commandsOfTwoPartitionsCreateNoDependencyCycle() {
    String first = findName("first", 1);
    String second = findName("second", 2);

    List<Code> codes =
        decideInOneRound(
            List.of(
                createPut(createSpec(first, 1, 100).setType(JobType.BATCH).addDependsOn(second)),
                createPut(createSpec(second, 1, 100).setType(JobType.BATCH).addDependsOn(first))));

    assertThat(codes).containsExactly(Code.APPLIED, Code.INVALID);
  }

  @Test
  void dependentSeesAnEndThatFollowsItsPassInTheSamePartition() {
    String dependency = findName("dependency", 3);
    String dependent = findName("dependent", 3);
    fleet.addWorkers(1, 1000, "dc1");
    fixture.putJob(createSpec(dependency, 1, 100).setType(JobType.BATCH));
    Command.Builder end = createEnd(fleet.getTask(dependency, 0)).toBuilder();
    end.getWorkerBatchBuilder()
        .getReportsBuilder(0)
        .getReportsBuilder(0)
        .setStopReason(StopReason.COMPLETED);

    // Decided serially, so that both passes wait in the fair queue, the dependent's first.
    long sequence = fixture.getState().getSequence();
    fixture.controller.decideCommand(
        createPut(createSpec(dependent, 1, 100).addDependsOn(dependency)).build(), 1, sequence);
    fixture.controller.decideCommand(end.build(), 1, sequence);
    fixture.runUntilSettled();

    assertThat(fixture.getTasks(dependent)).hasSize(1);
  }

  @Test
  void keyIsUsedOnceAcrossPartitions() {
    List<Code> codes =
        decideInOneRound(
            List.of(
                createPut(createSpec(findName("first", 9), 1, 100)).setIdempotencyKey(createKey(1)),
                createPut(createSpec(findName("second", 2), 1, 100))
                    .setIdempotencyKey(createKey(1))));

    assertThat(codes).containsExactly(Code.APPLIED, Code.INVALID);
    assertThat(fixture.getState().getJobCount()).isOne();
  }

  @Test
  void repeatOfAnEarlierRoundsCommandHasNoEffect() {
    fixture.putJob(createSpec("job", 1, 100));
    fixture.decideCommand(createScale("job", 2).setIdempotencyKey(createKey(1)));
    fixture.decideCommand(createScale("job", 3));

    CommandResult repeat =
        fixture.decideCommand(createScale("job", 2).setIdempotencyKey(createKey(1)));

    assertThat(repeat.getJobVersion()).isEqualTo(2);
    assertThat(fixture.getJob("job").getSpec().getCount()).isEqualTo(3);
  }

  @Test
  void commandsOfAJobKeepTheirOrderAfterASerialOne() {
    String name = findName("job", 1);
    fixture.putJob(createSpec(name, 1, 100));
    JobSpec.Builder dependent = createSpec(name, 2, 100).addDependsOn(findName("other", 2));

    decideInOneRound(List.of(createPut(dependent), createScale(name, 3)));

    assertThat(fixture.getJob(name).getSpec().getCount()).isEqualTo(3);
  }

  @Test
  void largeCommandFollowsTheEarlierOnesOfItsJob() {
    fixture.putJob(createSpec("job", 1, 100));
    JobSpec.Builder large = createSpec("job", 3, 100);
    large.getTaskBuilder().addCommand("x".repeat(20_000));

    decideInOneRound(List.of(createScale("job", 2), createPut(large)));

    assertThat(fixture.getJob("job").getSpec().getCount()).isEqualTo(3);
  }

  @Test
  void successorsOfTheSameJobNeedNoSerialStep() {
    List<Command.Builder> commands = new ArrayList<>();
    commands.add(createPut(createSpec("job", 0, 100)).setIdempotencyKey(createKey(1)));
    for (int number = 2; number <= 5; number++) {
      commands.add(
          createScale("job", number)
              .setIdempotencyKey(createKey(number))
              .setPredecessorKey(createKey(number - 1)));
    }
    fixture.plannerIds = List.of(2);

    assertThat(decideInOneRound(commands)).containsOnly(Code.APPLIED);
    assertThat(fixture.getJob("job").getSpec().getCount()).isEqualTo(5);
    assertThat(fixture.counters.repeatedSteps.sum()).isZero();
  }

  @Test
  void commandFollowsItsPredecessorInAnotherPartition() {
    List<Code> codes =
        decideInOneRound(
            List.of(
                createPut(
                        createSpec(findName("first", 9), 1, 100).addDependsOn(findName("other", 5)))
                    .setIdempotencyKey(createKey(1))
                    .setAudit(createAudit("first")),
                createPut(createSpec(findName("second", 2), 1, 100))
                    .setIdempotencyKey(createKey(2))
                    .setPredecessorKey(createKey(1))
                    .setAudit(createAudit("second"))));

    assertThat(codes).containsOnly(Code.APPLIED);
    assertThat(fixture.getState().getAuditLog().openRecords())
        .extracting(AuditRecord::getAction)
        .containsExactly("first", "second");
  }

  private static AuditRecord.Builder createAudit(String action) {
    return AuditRecord.newBuilder().setAction(action).setNamespace("default");
  }

  @Test
  void auditLogIsSealedAndBounded() {
    fixture.controller.recordStateBudget(16 * 100_000);
    List<String> names = listNamesByPartition("job");
    names.forEach(name -> fixture.putJob(createSpec(name, 0, 100)));
    var random = new Random(1);

    for (int round = 0; round < 100; round++) {
      for (String name : names) {
        String action =
            IntStream.range(0, 20)
                .mapToObj(_ -> Long.toHexString(random.nextLong()))
                .toList()
                .toString();
        fleet.submitCommand(
            createPut(createSpec(name, 0, 100).setPriority(round + 1))
                .setIdempotencyKey(createKey(random.nextLong()))
                .setAudit(createAudit(action)));
      }
      fixture.runUntilSettled();
    }

    assertThat(fixture.counters.repeatedSteps.sum()).isZero();
    assertThat(fixture.getState().getAuditLog().openBytes()).isLessThan(16 << 10);
    assertThat(fixture.getState().getAuditLog().chunkBytes()).isBetween(80_000L, 100_000L);
  }

  @Test
  void passThatNeedsMoreTaskIdsThanItsPartitionHasIsSerial() {
    fleet.addWorkers(1, 1000, "dc1");
    List<JobSpec.Builder> specs =
        List.of(createSpec(findName("a", 1), 100, 1), createSpec(findName("b", 2), 1, 1));
    specs.forEach(fleet::runJob);

    specs.forEach(spec -> spec.getTaskBuilder().setCommand(0, "v2"));
    decideInOneRound(specs.stream().map(PartitionedRoundsTest::createPut).toList());

    assertThat(fixture.findTasks(task -> task.getJobVersion() == 2))
        .extracting(Task::getId)
        .hasSize(101)
        .doesNotHaveDuplicates();
  }

  @Test
  void failedJoinRepeatsEveryStepSerially() {
    fleet.addWorkers(4, 1000, "dc1");
    List<String> names = listNamesByPartition("job");
    names.forEach(name -> fleet.runJob(createSpec(name, 2, 100)));
    boolean[] isArmed = {false};
    fixture.mapper =
        new ListMapper() {
          @Override
          public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
            List<R> results = SEQUENTIAL.mapAll(inputs, function);
            if (isArmed[0] && !inputs.isEmpty() && inputs.getFirst() instanceof Runnable) {
              isArmed[0] = false;
              throw new IllegalStateException("the index phase fails");
            }
            return results;
          }
        };
    fixture.changeLeader();
    isArmed[0] = true;
    expectedFailedJoinCount = 1;

    List<Command.Builder> commands = new ArrayList<>();
    for (String name : names) {
      JobSpec.Builder spec = createSpec(name, 2, 100);
      spec.getTaskBuilder().setCommand(0, "v2");
      commands.add(createPut(spec).setIdempotencyKey(createKey(commands.size() + 1)));
    }
    assertThat(decideInOneRound(commands)).containsOnly(Code.APPLIED);
    fleet.reportUntilSettled();

    assertThat(listTasks())
        .hasSize(32)
        .allMatch(task -> task.getJobVersion() == 2 && task.getHealthy());
    assertThat(fixture.getState().getIncidents()).isEmpty();
  }

  @Test
  void busyJobFillsNoMoreOfARoundThanASerialRoundHas() {
    fixture.putJob(createSpec("busy", 0, 100));
    int commandCount = 0;

    while (fixture.controller.acceptsCommand()) {
      fleet.submitCommand(createScale("busy", ++commandCount % 2));
    }
    fixture.runUntilSettled();

    assertThat(commandCount).isBetween(8, 40);
  }

  /** B9: the ends of the other job's tasks exceed the bytes of a partition. */
  @Test
  void passAwaitsTheReportsThatItsPartitionCouldNotRecord() {
    fleet.addWorkers(4, 1_000, "dc1");
    JobSpec.Builder spec = createSpec(findName("web", 0), 3, 1);
    spec.getUpdateBuilder().setMaxParallel(1);
    fleet.runJob(spec);
    String otherName = findName("other", 0);
    fleet.runJob(createSpec(otherName, 200, 1));
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    for (Task task : fixture.getTasks(otherName)) {
      addReport(batch, task).setStopReason(StopReason.FAILED).setDetail("x".repeat(512));
    }
    addReport(batch, fleet.getTask(spec.getName(), 2)).setReportNumber(1_000);
    spec.getTaskBuilder().setCommand(0, "v2");

    decideInOneRound(List.of(Command.newBuilder().setWorkerBatch(batch), createPut(spec)));

    assertThat(fleet.getHealthyIndexes(spec.getName())).containsExactly(0, 1);
  }

  private static TaskReport.Builder addReport(WorkerBatch.Builder batch, Task task) {
    return batch
        .addReportsBuilder()
        .setSession(
            WorkerSession.newBuilder()
                .setWorkerId(task.getWorkerId())
                .setIncarnation(task.getIncarnation()))
        .addReportsBuilder()
        .setTaskId(task.getId());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void decisionsDoNotDependOnTheThreads(long seed) {
    try (ExecutorService pool = Executors.newFixedThreadPool(4)) {
      Fleet concurrent =
          createFleet(
              new ListMapper() {
                @Override
                public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
                  return inputs.reversed().stream()
                      .map(
                          input -> CompletableFuture.supplyAsync(() -> function.apply(input), pool))
                      .toList()
                      .reversed()
                      .stream()
                      .map(CompletableFuture::join)
                      .toList();
                }
              });

      assertThat(runRandomChanges(concurrent, seed)).isEqualTo(runRandomChanges(fleet, seed));
    }
    assertThat(fixture.counters.repeatedSteps.sum()).isPositive();
    assertThat(fixture.getState().getWorkers().toList())
        .allMatch(worker -> worker.usage().cpuMillis() <= 1000);
    assertThat(listTasks()).allMatch(task -> task.getHealthy() && !Slots.isStopping(task));
  }

  /** Returns the digest after each group of changes. They fill the cluster, and preempt. */
  private static List<Long> runRandomChanges(Fleet fleet, long seed) {
    var random = new Random(seed);
    fleet.fixture.checksHistory = true;
    fleet.fixture.proposed.setBounds(ControllerFixture.SMALL_BOUNDS);
    fleet.addWorkers(60, 1000, "dc1");
    List<Long> digests = new ArrayList<>();
    for (int group = 0; group < 40; group++) {
      for (int index = 0; index < 40; index++) {
        fleet.submitCommand(
            createRandomChange(random).setIdempotencyKey(createKey(random.nextLong())));
      }
      fleet.reportChanges();
      fleet.fixture.advanceBy(10);
      digests.add(fleet.fixture.getState().getDigest());
    }
    fleet.reportUntilSettled();
    return digests;
  }

  private static Command.Builder createRandomChange(Random random) {
    String name = "job-" + random.nextInt(150);
    JobSpec.Builder spec =
        createSpec(name, 1 + random.nextInt(6), 100 + 50 * random.nextInt(3))
            .setPriority(40 + 10 * random.nextInt(3));
    spec.getTaskBuilder().setCommand(0, "v" + random.nextInt(3));
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("http");
    spec.getUpdateBuilder().setMaxParallel(random.nextInt(3));
    return switch (random.nextInt(6)) {
      case 0 -> createScale(name, random.nextInt(8));
      case 1 -> createStop(name, random.nextBoolean());
      default -> createPut(spec);
    };
  }
}
