package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Allocated bytes stand for a step's cost, because they do not depend on the machine's load. */
class CostlyInputTest {
  private final ControllerFixture fixture = new ControllerFixture();

  private static JobSpec.Builder createTemplate(String name, String cron) {
    return createSpec(name, 1, 100)
        .setType(JobType.BATCH)
        .setSchedule(Schedule.newBuilder().setCron(cron).setTimeZone("America/New_York"));
  }

  private static long measureAllocatedBytes(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private void registerWorkerWithLongAttribute(int index) {
    registerWorker(index, "gpu" + index + "x".repeat(30_000));
  }

  private void registerWorker(int index, String tags) {
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName("w" + index)
            .setCpuMillis(1000)
            .setMemoryMib(1024)
            .addAttributes(Variable.newBuilder().setName("meta.tags").setValue(tags));
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(index + 1)));
  }

  private static JobSpec.Builder addRegexp(JobSpec.Builder spec, String expression) {
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder()
                .setAttribute("meta.tags")
                .setOperator(Constraint.Operator.REGEXP)
                .addValues(expression));
    return spec;
  }

  @Test
  void dependencyOnAScheduleThatIsOutOfSeasonEnumeratesNoLaunches() {
    fixture.putJob(createTemplate("poll", "* * * 5,6,7,8 *"));
    fixture.putJob(createTemplate("report", "* * * * *").addDependsOn("poll"));

    assertThat(measureAllocatedBytes(() -> fixture.advanceBy(60_000))).isLessThan(10_000_000);
    String child = fixture.getJob("report").record().getLastChild();
    assertThat(fixture.getJob(child).record().getBlockedReason())
        .isEqualTo("waiting for job poll to launch");
  }

  @Test
  void rareDatesCostANewLeaderLittle() {
    for (int index = 0; index < 20; index++) {
      fixture.putJob(createTemplate("job-" + index, "* * 29 2 */7" + ",0".repeat(100 + index)));
    }

    assertThat(measureAllocatedBytes(fixture::changeLeader)).isLessThan(10_000_000);
  }

  @Test
  void roundEndsWhenItsStepsTakeLongerThanTheirEstimates() {
    for (int index = 0; index < 100; index++) {
      fixture.putJob(createTemplate("job-" + index, "0 0 1 1 *"));
    }
    fixture.stepNanos = 45_000_000;
    fixture.advanceClock(60_000);

    boolean moreWork = true;
    while (moreWork) {
      long startNanos = fixture.totalStepNanos;
      moreWork = fixture.runRound();
      assertThat(fixture.totalStepNanos - startNanos).isLessThanOrEqualTo(3 * fixture.stepNanos);
    }
    assertThat(fixture.totalStepNanos).isGreaterThan(100 * fixture.stepNanos);
  }

  @Test
  void jobWhoseStepExceedsTheWorkLimitIsQuarantinedForEveryLeader() {
    fixture.putJob(addRegexp(createSpec("service", 1, 100), "(.?){120}$"));
    fixture.putJob(addRegexp(createSpec("system", 0, 100).setType(JobType.SYSTEM), "(.?){119}$"));
    fixture.putJob(createSpec("other", 1, 100));
    registerWorkerWithLongAttribute(0);
    fixture.changeLeader();

    assertThat(fixture.getJob("service").record().getQuarantineReason())
        .contains("regexp", "limit");
    assertThat(fixture.getJob("system").record().getQuarantineReason()).contains("regexp", "limit");
    assertThat(fixture.getTasks("other")).hasSize(1);
  }

  /** Runs a task of {@code spec}, and then gives its worker an attribute that quarantines it. */
  private Task quarantineRunningJob(JobSpec.Builder spec) {
    registerWorker(0, "short");
    fixture.putJob(addRegexp(spec.clone(), "(.?){120}$"));
    fixture.reportAssignedChanges();
    Task task = fixture.getTasks(spec.getName()).getFirst();
    registerWorkerWithLongAttribute(0);
    assertThat(fixture.getJob(spec.getName()).record().getQuarantineReason()).contains("regexp");
    assertThat(fixture.getTasks(spec.getName())).containsExactly(task);
    return task;
  }

  @ParameterizedTest
  @CsvSource({"SERVICE,0,0", "SERVICE,1,0", "SYSTEM,0,0", "SYSTEM,1,0"})
  void submissionWithoutTheCostlyRegexpEndsTheQuarantine(
      JobType type, int canaryCount, int maxSurge) {
    JobSpec.Builder spec = createSpec("job", type == JobType.SYSTEM ? 0 : 1, 100).setType(type);
    spec.getUpdateBuilder().setCanary(canaryCount).setMaxSurge(maxSurge);
    Task oldTask = quarantineRunningJob(spec);

    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    fixture.reportAssignedChanges();

    assertThat(fixture.getJob("job").record().getQuarantineReason()).isEmpty();
    assertThat(fixture.getTasks("job"))
        .singleElement()
        .matches(task -> task.getHealthy() && task.getRevision() != oldTask.getRevision());
  }

  /** Removes the costly regexp of a service with a canary and an extra slot. */
  private Task correctQuarantinedJobWithSurge() {
    JobSpec.Builder spec = createSpec("job", 1, 100);
    spec.getUpdateBuilder().setCanary(1).setMaxSurge(1);
    Task oldTask = quarantineRunningJob(spec);
    fixture.putJob(spec);
    return oldTask;
  }

  @Test
  void canaryAfterAQuarantineStopsNoTaskBeforeAnExtraOneIsHealthy() {
    Task oldTask = correctQuarantinedJobWithSurge();

    assertThat(fixture.getJob("job").record().getQuarantineReason()).isEmpty();
    assertThat(fixture.getTasks("job")).contains(oldTask);
    assertThat(fixture.getTasks("job")).map(Task::getExtra).containsExactly(false, true);
  }

  @Test
  void canaryWithAnExtraSlotReplacesTheVersionWithTheCostlyRegexp() {
    Task oldTask = correctQuarantinedJobWithSurge();
    fixture.reportAssignedChanges();
    fixture.reportAssignedChanges();
    fixture.reportAssignedChanges();

    assertThat(fixture.getJob("job").record().getQuarantineReason()).isEmpty();
    assertThat(fixture.getTasks("job"))
        .singleElement()
        .matches(task -> task.getHealthy() && task.getRevision() != oldTask.getRevision());
  }

  @Test
  void stableVersionStartsAfterAQuarantineForAnotherVersionsRegexp() {
    registerWorker(0, "short");
    JobSpec.Builder spec = createSpec("job", 2, 100);
    spec.getUpdateBuilder().setCanary(1);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    fixture.putJob(addRegexp(spec.clone(), "(.?){120}$"));
    registerWorkerWithLongAttribute(0);
    assertThat(fixture.getJob("job").record().getQuarantineReason()).contains("regexp");

    spec.getTaskBuilder().setCommand(0, "corrected");
    fixture.putJob(spec.setCount(4));

    assertThat(fixture.getTasks("job")).hasSize(4);
  }

  @Test
  void drainStopsTheTaskOfAQuarantinedJobAtItsDeadline() {
    quarantineRunningJob(createSpec("job", 1, 100));
    fixture.decideCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder().setName("w0").setEnable(true).setDeadlineMs(3_000)));

    fixture.advanceBy(2_000);
    assertThat(fixture.getTasks("job").getFirst().getStopReason()).isEqualTo(StopReason.NONE);
    fixture.advanceBy(1_100);
    assertThat(fixture.getTasks("job").getFirst().getStopReason()).isEqualTo(StopReason.DRAINED);
  }

  @Test
  void drainOfAQuarantinedJobKeepsItsShutdownDelay() {
    quarantineRunningJob(createSpec("job", 1, 100).setShutdownDelayMs(2_000));
    fixture.decideCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder().setName("w0").setEnable(true).setDeadlineMs(1_000)));

    fixture.advanceBy(1_100);
    Task task = fixture.getTasks("job").getFirst();
    assertThat(task.getStopReason()).isEqualTo(StopReason.DRAINED);
    assertThat(task.getShutdownDelayMs()).isEqualTo(2_000);
    fixture.advanceBy(2_100);
    assertThat(fixture.getTasks("job").getFirst().getShutdownDelayMs()).isZero();
  }

  @Test
  void simpleRegexpOnManyLongAttributesIsSpreadOverSteps() {
    for (int index = 0; index < 100; index++) {
      registerWorkerWithLongAttribute(index);
    }
    String expression = "^(gpu|tpu|fpga|asic)[0-9]+";
    fixture.putJob(addRegexp(createSpec("service", 100, 100), expression));
    fixture.putJob(addRegexp(createSpec("system", 0, 100).setType(JobType.SYSTEM), expression));
    fixture.changeLeader();

    assertThat(fixture.getState().getIncidents()).isEmpty();
    assertThat(fixture.findTasks(_ -> true)).hasSize(200);
  }
}
