package dev.tiller.bench.search;

import com.google.common.collect.Streams;
import dev.tiller.core.controller.JobPreview;
import dev.tiller.core.model.AdoptVolume;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ReadBarrier;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.http.views.JobViews;
import dev.tiller.server.http.views.LeaseEnds;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.http.views.WorkerViews;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** What users do to jobs. Each method returns a description of what it chose. */
final class JobActions {
  private static final int MAX_JOB_COUNT = 10_000;
  private static final int MAX_TASK_COUNT = 100_000;

  private final InProcessCluster cluster;
  private final Draws draws;
  private final StepRecorder recorder;
  private final Map<String, JobGroup> groupsByPrefix;

  JobActions(
      InProcessCluster cluster,
      Draws draws,
      StepRecorder recorder,
      Map<String, JobGroup> groupsByPrefix) {
    this.cluster = cluster;
    this.draws = draws;
    this.recorder = recorder;
    this.groupsByPrefix = groupsByPrefix;
  }

  static TaskBehavior findBehavior(Map<String, JobGroup> groupsByPrefix, String jobName) {
    String localName = Namespaces.getLocalName(jobName);
    JobGroup group =
        groupsByPrefix.get(localName.substring(0, Math.max(0, localName.indexOf('-'))));
    return group == null ? TaskBehavior.STEADY : group.behavior;
  }

  JobGroup createGroup(List<String> namespaces) {
    var group =
        new JobGroup(
            "g" + groupsByPrefix.size(), namespaces, draws, List.copyOf(groupsByPrefix.values()));
    groupsByPrefix.put(group.prefix, group);
    return group;
  }

  String submitGroup(JobGroup group) {
    List<JobSpec> specs = group.createSpecs();
    (draws.drawOneIn(4) ? specs.reversed() : specs).forEach(this::putJob);
    return "submit " + group;
  }

  String updateGroup() {
    JobGroup group = drawGroup();
    group.drawChange();
    group.createSpecs().forEach(this::putJob);
    return "update " + group;
  }

  String commandJobs() {
    List<JobState> jobs = drawJobs();
    int count = draws.drawCount(MAX_TASK_COUNT / Math.max(1, jobs.size()));
    boolean purge = draws.drawOneIn(2);
    boolean force = draws.drawOneIn(3);
    List<Function<JobState, Command.Builder>> factories =
        List.of(
            job ->
                Command.newBuilder()
                    .setScaleJob(ScaleJob.newBuilder().setName(job.name()).setCount(count)),
            job ->
                Command.newBuilder()
                    .setStopJob(
                        StopJob.newBuilder().setName(job.name()).setPurge(purge).setForce(force)),
            job ->
                Command.newBuilder()
                    .setRevertJob(
                        RevertJob.newBuilder()
                            .setName(job.name())
                            .setVersion(job.versions().getFirst().getVersion())),
            job -> Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(job.name())),
            job ->
                Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(job.name())),
            job ->
                Command.newBuilder()
                    .setRestartJob(
                        RestartJob.newBuilder().setName(job.name()).setOnlyFailed(force)),
            job -> Command.newBuilder().setStopTask(createTaskStop(job).setForce(force)),
            job -> Command.newBuilder().setRepairJob(RepairJob.newBuilder().setName(job.name())),
            job ->
                Command.newBuilder()
                    .setDeleteVolume(DeleteVolume.newBuilder().setJobName(job.name())),
            job ->
                Command.newBuilder().setDispatchJob(DispatchJob.newBuilder().setName(job.name())),
            job ->
                Command.newBuilder()
                    .setAdoptVolume(AdoptVolume.newBuilder().setJobName(job.name())),
            job -> Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(createUpdate(job))));
    List<Command.Builder> commands = jobs.stream().map(draws.drawElement(factories)).toList();
    commands.forEach(cluster::submitCommand);
    return jobs.isEmpty()
        ? "nothing"
        : "%s of %d jobs from %s (count=%d purge=%s force=%s)"
            .formatted(
                commands.getFirst().getKindCase(),
                jobs.size(),
                jobs.getFirst().name(),
                count,
                purge,
                force);
  }

  /** A scale-down passes whatever the state budget is. */
  String scaleGroupDown() {
    JobGroup group = drawGroup();
    int stepCount = draws.drawMagnitude(6);
    for (int step = 1; step <= stepCount; step++) {
      for (String name : group.listNames()) {
        JobState job = cluster.getState().findVisibleJob(name);
        int count = job == null ? 0 : Math.max(0, job.getSpec().getCount() - step);
        cluster.submitCommand(
            Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count)));
      }
    }
    return "scale %s-* down %d times".formatted(group.prefix, stepCount);
  }

  String scaleRepeatedly() {
    JobGroup group = drawGroup();
    String name = group.listNames().getFirst();
    JobState job = cluster.getState().findVisibleJob(name);
    int baseCount = job == null ? 0 : Math.max(0, job.getSpec().getCount() - 100);
    int changeCount = draws.drawMagnitude(2_000);
    for (int index = 0; index < changeCount; index++) {
      cluster.submitCommand(
          Command.newBuilder()
              .setScaleJob(
                  ScaleJob.newBuilder().setName(name).setCount(baseCount + draws.drawIndex(100))));
    }
    return "scale %s %d times around count=%d".formatted(name, changeCount, baseCount);
  }

  String readJobs() {
    InProcessCluster.Checkpoint now = cluster.createCheckpoint();
    List<JobState> jobs = drawJobs();
    for (JobState job : jobs) {
      cluster.submitCommand(Command.newBuilder().setReadBarrier(ReadBarrier.getDefaultInstance()));
      recorder.measureOtherCall(
          "read_job",
          job.name(),
          () -> JobViews.renderDetail(now.state(), job, Visibility.REDACTED, now.nowMs()));
    }
    jobs.stream()
        .limit(1)
        .forEach(job ->
            recorder.measureOtherCall(
                "read_plan",
                job.name(),
                () -> JobPreview.previewJob(now.state(), createUpdate(job), now.nowMs())));
    for (WorkerState worker : draws.drawSubset(now.state().getWorkers().toList(), 100)) {
      recorder.measureOtherCall(
          "read_worker",
          worker.info().getName(),
          () ->
              WorkerViews.renderDetail(
                  now.state(),
                  worker,
                  Visibility.REDACTED,
                  new LeaseEnds(TreeMap::new, () -> 0L),
                  _ -> true,
                  true));
    }
    return "read %d jobs and some workers".formatted(jobs.size());
  }

  private static StopTask.Builder createTaskStop(JobState job) {
    Slot slot = job.slots().get(0);
    return StopTask.newBuilder()
        .setJobName(job.name())
        .setTaskId(slot == null ? 0 : slot.getTask().getId());
  }

  private JobSpec createUpdate(JobState job) {
    JobSpec.Builder spec = job.getSpec().toBuilder();
    spec.getTaskBuilder().addCommand("--updated");
    return spec.build();
  }

  private void putJob(JobSpec spec) {
    cluster.submitCommand(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
  }

  JobGroup drawGroup() {
    return draws.drawElement(List.copyOf(groupsByPrefix.values()));
  }

  /** Returns the jobs of a group, or some of all jobs, which may be the largest. */
  private List<JobState> drawJobs() {
    ClusterState state = cluster.getState();
    if (!draws.drawOneIn(3)) {
      return drawGroup().listNames().stream()
          .map(state::findVisibleJob)
          .filter(Objects::nonNull)
          .toList();
    }
    List<JobState> jobs =
        Streams.stream(state.getJobs())
            .filter(JobState::isVisible)
            .sorted(
                Comparator.<JobState>comparingInt(job -> -job.slots().size())
                    .thenComparing(JobState::name))
            .toList();
    return draws.drawOneIn(3)
        ? jobs.stream().limit(draws.drawMagnitude(30)).toList()
        : draws.drawSubset(jobs, MAX_JOB_COUNT);
  }
}
