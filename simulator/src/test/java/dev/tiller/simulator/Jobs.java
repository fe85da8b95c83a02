package dev.tiller.simulator;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Builds job specs, with the defaults that the API fills in, and the commands on them. */
final class Jobs {
  private Jobs() {}

  static JobSpec.Builder createService(String name, int count) {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setName(name).setCount(count).setPriority(50).setMaxUnavailable(1);
    spec.getTaskBuilder()
        .addCommand("v1")
        .setLeaseMs(Leases.DEFAULT_LEASE_MILLIS)
        .setStopSignal("SIGTERM")
        .setStopTimeoutMs(2_000)
        .setResources(Resources.newBuilder().setCpuMillis(100).setMemoryMib(64));
    spec.getUpdateBuilder().setMaxParallel(1).setProgressDeadlineMs(600_000);
    spec.getRestartBuilder().setDelayMs(100).setMaxDelayMs(1_000).setAttemptsPerWorker(2);
    return spec;
  }

  static JobSpec.Builder createBatch(String name, int count, long runMillis) {
    JobSpec.Builder spec = createService(name, count).setType(JobType.BATCH);
    spec.getRestartBuilder().setMaxAttempts(3);
    return setVariable(spec, SimulatedRuntime.RUN_MS, runMillis);
  }

  static JobSpec.Builder createSystemJob(String name) {
    return createService(name, 0).setType(JobType.SYSTEM);
  }

  static JobSpec.Builder setVariable(JobSpec.Builder spec, String name, long value) {
    List<Variable> variables = new ArrayList<>(spec.getTask().getEnvList());
    variables.removeIf(variable -> variable.getName().equals(name));
    variables.add(Variable.newBuilder().setName(name).setValue(Long.toString(value)).build());
    variables.sort(Comparator.comparing(Variable::getName));
    spec.getTaskBuilder().clearEnv().addAllEnv(variables);
    return spec;
  }

  /**
   * Gives the job one artifact. {@code behavior} is a query that {@link SimulatedRuntime} reads.
   */
  static JobSpec.Builder setArtifact(JobSpec.Builder spec, String sha256, String behavior) {
    spec.getTaskBuilder()
        .clearArtifacts()
        .addArtifactsBuilder()
        .setUrl("http://artifacts.test/file?" + behavior)
        .setSha256(sha256);
    return spec;
  }

  /** Makes each task exit with code 1 after {@code runMillis}. */
  static JobSpec.Builder makeFailing(JobSpec.Builder spec, long runMillis) {
    return setVariable(
        setVariable(spec, SimulatedRuntime.EXIT_CODE, 1), SimulatedRuntime.RUN_MS, runMillis);
  }

  static boolean isFailing(TaskTemplate template) {
    return template.getEnvList().stream()
        .anyMatch(variable ->
            switch (variable.getName()) {
              case SimulatedRuntime.EXIT_CODE, SimulatedRuntime.UNHEALTHY_AFTER_MS -> true;
              case SimulatedRuntime.RUN_MS ->
                  template.getTimeoutMs() > 0
                      && Long.parseLong(variable.getValue()) > template.getTimeoutMs();
              default -> false;
            });
  }

  static JobSpec.Builder addConstraint(
      JobSpec.Builder spec, String attribute, Constraint.Operator operator, String... values) {
    spec.getPlacementBuilder()
        .addConstraints(
            Constraint.newBuilder()
                .setAttribute(attribute)
                .setOperator(operator)
                .addAllValues(List.of(values)));
    return spec;
  }

  static Command.Builder putJob(JobSpec.Builder spec) {
    return Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));
  }

  static Command.Builder scaleJob(String name, int count) {
    return Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count));
  }

  static Command.Builder stopJob(String name, boolean purge) {
    return Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name).setPurge(purge));
  }

  static Command.Builder revertJob(String name, long version) {
    return Command.newBuilder()
        .setRevertJob(RevertJob.newBuilder().setName(name).setVersion(version));
  }

  static Command.Builder promoteJob(String name) {
    return Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(name));
  }

  static Command.Builder rebalanceJob(String name) {
    return Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(name));
  }

  static Command.Builder dispatchJob(String name) {
    return Command.newBuilder().setDispatchJob(DispatchJob.newBuilder().setName(name));
  }

  static Command.Builder drainWorker(String name, boolean enable, long deadlineMillis) {
    return Command.newBuilder()
        .setDrainWorker(
            DrainWorker.newBuilder().setName(name).setEnable(enable).setDeadlineMs(deadlineMillis));
  }

  /** Adds a file that shares no content with any other. */
  static JobSpec.Builder addContent(JobSpec.Builder spec, int byteCount, RandomGenerator random) {
    var content = new StringBuilder();
    random.ints(byteCount, 'a', 'z').forEach(content::appendCodePoint);
    spec.getTaskBuilder().addFilesBuilder().setPath("content").setContent(content.toString());
    return spec;
  }
}
