package dev.tiller.core.planner;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/** Builds states for the scheduler's tests without going through the log. */
final class SchedulerFixtures {
  static final Constraint DISTINCT_HOSTS = createConstraint("", Constraint.Operator.DISTINCT_HOSTS);

  private static final AtomicLong LAST_TASK_ID = new AtomicLong();

  private SchedulerFixtures() {}

  /** Returns a READY worker with 4 ports. A null {@code rack} omits the attribute. */
  static Worker.Builder createWorker(
      int id, int cpuMillis, int memoryMib, String datacenter, String rack) {
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName("w-" + id)
            .setDatacenter(datacenter)
            .setCpuMillis(cpuMillis)
            .setMemoryMib(memoryMib)
            .setPortCount(4);
    if (rack != null) {
      info.addAttributes(Variable.newBuilder().setName("meta.rack").setValue(rack));
    }
    return Worker.newBuilder().setId(id).setStatus(Worker.Status.READY).setInfo(info);
  }

  static Worker.Builder createRandomWorker(int id, Random random) {
    Worker.Builder worker =
        createWorker(
            id,
            1000 * random.nextInt(1, 5),
            1024 * random.nextInt(1, 5),
            "dc" + random.nextInt(3),
            random.nextInt(10) == 0 ? null : "r" + random.nextInt(40));
    return switch (random.nextInt(15)) {
      case 0 -> worker.setStatus(Worker.Status.DOWN);
      case 1 -> worker.setStatus(Worker.Status.DISCONNECTED);
      case 2 -> worker.setDrainDeadlineAtMs(1);
      default -> worker;
    };
  }

  static ClusterState putWorker(ClusterState state, Worker.Builder worker) {
    return state.withWorker(WorkerState.createIdle(worker.build(), 1));
  }

  /** Returns workers of 4000m and 4096MiB in dc0, in racks r0 to r{rackCount - 1} in turn. */
  static ClusterState createUniformCluster(int workerCount, int rackCount) {
    ClusterState state = ClusterState.EMPTY;
    for (int id = 0; id < workerCount; id++) {
      state = putWorker(state, createWorker(id, 4000, 4096, "dc0", "r" + id % rackCount));
    }
    return state;
  }

  static Resources createResources(int cpuMillis, int memoryMib, int portCount) {
    return Resources.newBuilder()
        .setCpuMillis(cpuMillis)
        .setMemoryMib(memoryMib)
        .addAllPortNames(Collections.nCopies(portCount, "port"))
        .build();
  }

  static Resources createRandomResources(Random random) {
    return createResources(
        250 * random.nextInt(1, 9), 256 * random.nextInt(1, 9), random.nextInt(3));
  }

  static Constraint createConstraint(
      String attribute, Constraint.Operator operator, String... values) {
    return Constraint.newBuilder()
        .setAttribute(attribute)
        .setOperator(operator)
        .addAllValues(List.of(values))
        .build();
  }

  static Placement createRandomPlacement(Random random) {
    Placement.Builder placement = Placement.newBuilder();
    for (int i = random.nextInt(-2, 3); i > 0; i--) {
      placement.addDatacenters(random.nextInt(8) == 0 ? "dc*" : "dc" + random.nextInt(4));
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      String rack = "r" + random.nextInt(5);
      placement.addConstraints(
          switch (random.nextInt(7)) {
            case 0 -> createConstraint("meta.rack", Constraint.Operator.EQUAL, rack);
            case 1 -> createConstraint("meta.rack", Constraint.Operator.NOT_EQUAL, rack);
            case 2 -> createConstraint("meta.rack", Constraint.Operator.IN, rack, "r1", "r99");
            case 3 -> createConstraint("meta.rack", Constraint.Operator.REGEXP, rack + "[01]?$");
            case 4 ->
                createConstraint(
                    "name",
                    Constraint.Operator.REGEXP,
                    random.nextBoolean() ? "1$" : "-1[0-4]$|77");
            case 5 ->
                createConstraint(
                    "meta.x" + random.nextInt(200), Constraint.Operator.NOT_EQUAL, "y");
            default -> DISTINCT_HOSTS;
          });
    }
    List<String> spreads = List.of("", "", "", "meta.rack", "datacenter", "name", "meta.absent");
    return placement.setSpread(spreads.get(random.nextInt(spreads.size()))).build();
  }

  static Evaluation.Builder createEvaluation(int taskCount, int cpuMillis) {
    return Evaluation.newBuilder()
        .setJobName("job")
        .setTaskCount(taskCount)
        .setResources(createResources(cpuMillis, 1, 0));
  }

  static Slot createSlot(int workerId, Resources resources) {
    return Slot.newBuilder()
        .setTask(
            Task.newBuilder()
                .setId(LAST_TASK_ID.incrementAndGet())
                .setWorkerId(workerId)
                .setCpuMillis(resources.getCpuMillis())
                .setMemoryMib(resources.getMemoryMib())
                .addAllPorts(Collections.nCopies(resources.getPortNamesCount(), 1)))
        .build();
  }

  /** Adds the slot to its worker only. */
  static ClusterState addSlot(ClusterState state, String jobName, Slot slot) {
    return state.withWorker(
        state.findWorker(slot.getTask().getWorkerId()).replaceSlot(jobName, null, slot, 1));
  }

  static ClusterState putJob(ClusterState state, JobSpec spec, String quarantineReason) {
    return state.withJob(
        new JobState(
            spec.getName(),
            Job.newBuilder().setVersion(1).setQuarantineReason(quarantineReason).build(),
            List.of(JobVersion.newBuilder().setVersion(1).setSpec(spec).build()),
            IntTrie.empty(),
            null));
  }
}
