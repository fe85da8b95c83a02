package dev.tiller.cli.job;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tiller.cli.job.JobProgress.Goal;
import dev.tiller.cli.job.SelectorOption.Target;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.ListOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.ExportedService;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller job}. */
@Command(
    name = "job",
    description = "Run, inspect and stop jobs.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class JobCommands {
  private static final int MAX_LISTED_TASKS = 50;
  private static final String FILE_DESCRIPTION = "A YAML or JSON job file; - is standard input.";

  /** The result of {@code job status}: the job and its tasks. */
  record JobReport(@JsonUnwrapped JobDetail job, List<TaskInfo> tasks) {}

  @Command(name = "run", description = "Submit jobs and follow their rollout.")
  int runJobs(
      @Parameters(paramLabel = "FILE", arity = "1..*", description = FILE_DESCRIPTION)
          List<Path> files,
      @Mixin VersionOption expectedVersion,
      @Mixin VariableOptions variables,
      @Mixin DigestOption digests,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    List<JobFileEntry> entries = JobFiles.readValidJobs(files, variables.readVariables(), client);
    if (entries.size() > 1 && expectedVersion.value != null && expectedVersion.value != 0) {
      throw new CommandException(
          "--expected-version=%d applies to one job, but the files hold %d"
              .formatted(expectedVersion.value, entries.size()));
    }
    var summary = new DeploySummary(entries.size());
    List<JobChange> changes =
        new JobSubmitter(client, expectedVersion.value, digests.keepsDigests, summary)
            .submitJobs(entries);
    output.printResult(changes, () -> JobViews.renderChanges(changes));
    return wait.waitForChanges(client, changes, summary);
  }

  @Command(name = "plan", description = "Show what `job run` would change and place.")
  void planJobs(
      @Parameters(paramLabel = "FILE", arity = "1..*", description = FILE_DESCRIPTION)
          List<Path> files,
      @Mixin VariableOptions variables,
      @Mixin DigestOption digests,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    List<JobPlan> plans =
        JobFiles.planJobs(
            client,
            JobFiles.readValidJobs(files, variables.readVariables(), client),
            digests.keepsDigests);
    output.printResult(
        plans, () -> plans.stream().map(JobViews::renderPlan).collect(Collectors.joining("\n")));
  }

  @Command(name = "list", description = "List jobs.")
  void listJobs(
      @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names with this prefix.")
          @Nullable String prefix,
      @Option(names = "--type", paramLabel = "TYPE", description = "service, batch or system.")
          @Nullable JobType type,
      @Option(
              names = "--status",
              paramLabel = "STATUS",
              description = "Such as running, blocked or failed.")
          @Nullable JobStatus status,
      @Mixin SelectorOption selector,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(
        Api.listJobs(prefix, type, status).withSelector(selector.value),
        JobViews.createJobTable(client.hasAllNamespaces()),
        client,
        output);
  }

  @Command(
      name = "import",
      description = "Convert Nomad job files to Tiller's. It needs no cluster.")
  int importJobs(@Mixin ImportCommand command) {
    return command.importFiles();
  }

  @Command(name = "status", description = "Show a job, why it waits, and its tasks.")
  void printStatus(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    JobDetail job = client.execute(Api.getJob(name));
    if (output.isJson()) {
      output.printResult(
          new JobReport(job, client.listAll(Api.listJobTasks(name, null))), () -> "");
    } else {
      output.printResult(
          job, () -> JobViews.renderJob(job) + renderNewestTasks(client, job.summary()));
    }
  }

  @Command(name = "scale", description = "Set a job's task count.")
  int scaleJob(
      @Parameters(paramLabel = "JOB") String name,
      @Parameters(paramLabel = "COUNT") int count,
      @Mixin VersionOption expectedVersion,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    return changeJob(
        Api.scaleJob(name, count).withExpectedVersion(expectedVersion.value), wait, client, output);
  }

  @Command(name = "stop", description = "Stop jobs and wait until their tasks have exited.")
  int stopJobs(
      @Parameters(paramLabel = "JOB", arity = "0..*") @Nullable List<String> names,
      @Mixin SelectorOption selector,
      @Option(names = "--purge", description = "Also delete the jobs and their history.")
          boolean purge,
      @Option(
              names = "--force",
              description =
                  "Limit shutdown_delay to 10s and stop_timeout to 30s, even if already stopping.")
          boolean force,
      @Option(
              names = {"-d", "--detach"},
              description = "Return as soon as the change is saved.")
          boolean detach,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    List<Target> targets =
        selector.selectTargets(purge ? "delete" : "stop", names, _ -> true, client);
    var summary = new DeploySummary(targets.size());
    List<JobChange> changes =
        changeJobs(
            targets,
            name -> force ? Api.forceStopJob(name, purge) : Api.stopJob(name, purge),
            client,
            summary);
    output.printResult(
        changes,
        () ->
            changes.stream()
                .map(change -> describeStop(change, purge))
                .collect(Collectors.joining()));
    if (detach || changes.size() < targets.size()) {
      return summary.printSummary();
    }
    return new JobWatcher(client, Goal.STOPPED).waitForChanges(changes, summary);
  }

  @Command(name = "delete", description = "Stop and delete jobs, like `job stop --purge --detach`.")
  int deleteJobs(
      @Parameters(paramLabel = "JOB", arity = "0..*") @Nullable List<String> names,
      @Mixin SelectorOption selector,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    return stopJobs(
        names, selector, /* purge= */ true, /* force= */ false, /* detach= */ true, client, output);
  }

  @Command(name = "history", description = "List a job's versions and their differences.")
  void printHistory(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    List<JobRevision> revisions = client.listAll(Api.listJobVersions(name));
    output.printResult(revisions, () -> JobViews.renderHistory(revisions));
  }

  @Command(name = "revert", description = "Submit an earlier version of a job again.")
  int revertJob(
      @Parameters(paramLabel = "JOB") String name,
      @Parameters(paramLabel = "VERSION") long version,
      @Mixin VersionOption expectedVersion,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    return changeJob(
        Api.revertJob(name, version).withExpectedVersion(expectedVersion.value),
        wait,
        client,
        output);
  }

  @Command(name = "restart", description = "Replace a job's tasks by a rollout, without a change.")
  int restartJobs(
      @Parameters(paramLabel = "JOB", arity = "0..1") @Nullable String name,
      @Option(names = "--failed", description = "Run only the failed slots of a batch job again.")
          boolean onlyFailed,
      @Mixin SelectorOption selector,
      @Mixin VersionOption expectedVersion,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    Function<String, ApiRequest<JobChange>> createRequest =
        onlyFailed ? Api::restartFailedSlots : Api::restartJob;
    if (name != null && selector.value == null) {
      return changeJob(
          createRequest.apply(name).withExpectedVersion(expectedVersion.value),
          wait,
          client,
          output);
    } else if (expectedVersion.value != null) {
      throw new CommandException("--expected-version applies to one job, given by its name");
    }
    List<Target> targets =
        selector.selectTargets(
            onlyFailed ? "restart --failed" : "restart",
            name == null ? null : List.of(name),
            onlyFailed ? JobCommands::hasFailedBatchWork : JobCommands::isLongRunning,
            client);
    var summary = new DeploySummary(targets.size());
    List<JobChange> changes = new ArrayList<>();
    for (List<Target> stage :
        onlyFailed ? DependencyStages.listStages(targets, client) : List.of(targets)) {
      changes.addAll(changeJobs(stage, createRequest, client, summary));
    }
    output.printResult(changes, () -> JobViews.renderChanges(changes));
    return wait.waitForChanges(client, changes, summary);
  }

  private static boolean hasFailedBatchWork(JobSummary job) {
    return job.type() == JobType.BATCH
        && job.status() != JobStatus.STOPPING
        && job.status() != JobStatus.STOPPED
        && (job.status() == JobStatus.FAILED || job.tasks().failed() > 0);
  }

  /** A restart by selector neither repeats batch work nor starts a stopped job. */
  private static boolean isLongRunning(JobSummary job) {
    return job.type() != JobType.BATCH
        && job.status() != JobStatus.STOPPING
        && job.status() != JobStatus.STOPPED;
  }

  @Command(name = "promote", description = "Continue a rollout beyond its canaries.")
  int promoteJob(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    return changeJob(Api.promoteJob(name), wait, client, output);
  }

  @Command(name = "rebalance", description = "Move a service's tasks until they are evenly spread.")
  int rebalanceJob(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    return changeJob(Api.rebalanceJob(name), wait, client, output);
  }

  @Command(name = "dispatch", description = "Launch a child of a parameterized or scheduled job.")
  int dispatchJob(
      @Parameters(index = "0", paramLabel = "JOB") String name,
      @Parameters(
              index = "1..*",
              paramLabel = "NAME=VALUE",
              converter = Assignment.Converter.class,
              description = "A parameter of the job.")
          @Nullable List<Assignment> parameters,
      @Mixin WaitOptions wait,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    ApiRequest<JobChange> request =
        Api.dispatchJob(name, parameters == null ? Map.of() : Assignment.toMap(parameters));
    return changeJob(request.withIdempotencyKey(client.idempotency.getKey()), wait, client, output);
  }

  @Command(name = "addresses", description = "List the addresses of a job's healthy tasks.")
  void listAddresses(
      @Parameters(paramLabel = "JOB") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    output.printRows(
        client.listAll(Api.listJobAddresses(name)),
        new Table<TaskAddress>()
            .addColumn("Task", TaskAddress::taskId)
            .addColumn("Slot", TaskAddress::slot)
            .addColumn("Worker", TaskAddress::worker)
            .addColumn("Datacenter", TaskAddress::datacenter)
            .addColumn("Address", TaskAddress::address)
            .addColumn("Ports", TaskAddress::ports));
  }

  @Command(
      name = "exports",
      description = "List the jobs that are exported to the namespace, and their routes.")
  void listExports(
      @Option(names = "--tag", paramLabel = "TAG", description = "Only jobs with this tag.")
          @Nullable String tag,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(
        Api.listExports(tag),
        new Table<ExportedService>()
            .addColumn("Namespace", ExportedService::namespace)
            .addColumn("Job", ExportedService::job)
            .addColumn("Tasks", service -> service.tasks().size())
            .addColumn("Routes", service -> String.join(" ", service.claimedRoutes())),
        client,
        output);
  }

  private static int changeJob(
      ApiRequest<JobChange> request, WaitOptions wait, ClientOptions client, Output output)
      throws InterruptedException {
    JobChange change = client.execute(request);
    output.printResult(change, () -> JobViews.renderChanges(List.of(change)));
    return wait.waitForChanges(client, List.of(change), new DeploySummary(1));
  }

  /** Returns the changes that were saved, and adds the others to {@code summary}. */
  private static List<JobChange> changeJobs(
      List<Target> targets,
      Function<String, ApiRequest<JobChange>> requestForName,
      ClientOptions client,
      DeploySummary summary) {
    var results =
        client.executeAll(
            targets.stream().map(target -> target.createRequest(requestForName)).toList());
    List<JobChange> changes = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      TillerException failure = ClientOptions.getFailure(results.get(index));
      if (failure == null) {
        changes.add(results.get(index).join());
      } else {
        String description = targets.get(index).formatName() + ": " + failure.getMessage();
        Output.printProgress("job " + description);
        summary.addFailure(description, Failures.getExitCode(failure));
      }
    }
    return changes;
  }

  private static String describeStop(JobChange change, boolean purge) {
    String name = JobViews.formatName(change);
    if (change.outcome() == ChangeOutcome.UNCHANGED) {
      return name + (change.version() == 0 || purge ? ": does not exist\n" : ": already stopped\n");
    }
    return name + (purge ? ": deleted\n" : ": stopping\n");
  }

  private static String renderNewestTasks(ClientOptions client, JobSummary job) {
    JobSummary.TaskCounts counts = job.tasks();
    int liveCount = counts.running() + counts.unknown() + counts.starting() + counts.stopping();
    Page<TaskInfo> tasks =
        NewestTasks.readUntil(
            client,
            job.name(),
            Math.min(liveCount, MAX_LISTED_TASKS),
            task -> task.state() != TaskState.STOPPED);
    if (tasks.items().isEmpty()) {
      return "";
    }
    // The failed slots leave half of the rows to live tasks.
    int failedRowCount = MAX_LISTED_TASKS - Math.min(liveCount, MAX_LISTED_TASKS / 2);
    List<TaskInfo> failed =
        counts.failed() == 0
            ? List.of()
            : client
                .execute(Api.listFailedJobTasks(job.name()).withPage(failedRowCount, null))
                .items();
    // A task can fail between the two reads.
    Set<Long> failedIds = failed.stream().map(TaskInfo::id).collect(Collectors.toSet());
    List<TaskInfo> listed =
        Stream.concat(
                failed.stream(),
                tasks.items().stream()
                    .filter(task -> !failedIds.contains(task.id()))
                    .sorted(Comparator.comparing(task -> task.state() == TaskState.STOPPED)))
            .limit(MAX_LISTED_TASKS)
            .toList();
    int omittedCount = tasks.total() - listed.size();
    return "\n"
        + TaskViews.createTaskTable().renderRows(listed)
        + (omittedCount <= 0
            ? ""
            : "%d more: `tiller task list %s--job %s`\n"
                .formatted(omittedCount, JobProgress.formatNamespaceOption(job), job.name()));
  }
}
