package dev.tiller.cli.release;

import com.google.common.collect.Maps;
import dev.tiller.cli.job.DigestOption;
import dev.tiller.cli.job.VariableOptions;
import dev.tiller.cli.release.JobDirectory.LocalJob;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Output;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.Problem;
import dev.tiller.client.model.ReleaseCounts;
import dev.tiller.client.model.ReleasePlan;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.client.model.UploadResponse.CheckedJob;
import dev.tiller.core.model.Namespaces;
import dev.tiller.server.jobspec.Fields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller apply}. */
@Command(
    name = "apply",
    description = "Make the cluster match a directory of job files, as one release.")
public final class ApplyCommand implements Callable<Integer> {
  /** A release and its jobs by qualified name. {@code summary} is null if it does not exist. */
  private record RemoteRelease(
      @Nullable ReleaseSummary summary, Map<String, OwnedJob> jobs, Fingerprints fingerprints) {}

  @Parameters(
      paramLabel = "DIR",
      description = "Its *.yaml, *.yml and *.json files, and those of its subdirectories.")
  Path directory = Path.of("");

  @Option(
      names = "--release",
      paramLabel = "NAME",
      description = "The release that owns the jobs. Default: the directory's name.")
  @Nullable String explicitName;

  @Option(names = "--prune", description = "Stop the release's jobs that the directory lacks.")
  boolean prunes;

  @Option(names = "--take-ownership", description = "Take jobs that another release owns.")
  boolean takesOwnership;

  @Mixin final VariableOptions variables = new VariableOptions();
  @Mixin final RollOptions roll = new RollOptions();
  @Mixin final DigestOption digests = new DigestOption();
  @Mixin final ClientOptions client = new ClientOptions();
  @Mixin final Output output = new Output();

  private boolean isAccepted;

  /**
   * With {@code --json}, a failure has a result too. Scripts revert by the result's status, and
   * {@code jq -e} of version 1.6 takes empty input for a match.
   */
  @Override
  public Integer call() throws InterruptedException {
    try {
      return applyDirectory();
    } catch (IOException | RuntimeException failure) {
      int exitCode = Failures.reportFailure(failure);
      if (output.isJson() && !output.hasPrintedResult()) {
        printFailure(isAccepted || exitCode == ExitCodes.OUTCOME_UNKNOWN ? "unknown" : "refused");
      }
      return exitCode;
    }
  }

  /** Prints the result of an invalid command line, which picocli may have parsed only in part. */
  public static void printUsageFailure(List<String> arguments) {
    if (arguments.contains("--json")) {
      printFailure("refused");
    }
  }

  private static void printFailure(String status) {
    Output.writeBytes("{\"status\":\"%s\"}\n".formatted(status).getBytes(StandardCharsets.UTF_8));
  }

  private int applyDirectory() throws IOException, InterruptedException {
    String name = getReleaseName();
    var reader = new JobDirectory(variables.readVariables(), client);
    CompletableFuture<RemoteRelease> firstRead =
        CompletableFuture.supplyAsync(() -> readRelease(name), Thread.ofPlatform().daemon()::start);
    List<Path> files = JobDirectory.listJobFiles(directory, variables.getFiles());
    RemoteRelease remote = firstRead.join();
    var options = new Upload.Options(takesOwnership, digests.keepsDigests, roll.isDryRun);
    try (var upload = new Upload(client, name, options)) {
      // The files are read and checked before any wait, after which other jobs may differ.
      boolean waits = mustWait(remote);
      Map<String, LocalJob> jobs =
          waits
              ? reader.readJobs(files, Fingerprints.NONE, _ -> {})
              : reader.readJobs(files, remote.fingerprints, upload::addJob);
      var watcher = new ReleaseWatcher(client, output, name);
      while (mustWait(remote)) {
        watcher.waitForEarlierApply(Objects.requireNonNull(remote.summary));
        remote = readRelease(name);
      }
      List<LocalJob> changed = selectChanged(jobs, remote.fingerprints);
      List<OwnedJob> pruned = selectPruned(name, jobs, remote);
      ReleaseSummary summary = remote.summary;
      if (changed.isEmpty()
          && pruned.isEmpty()
          && summary != null
          && summary.status() == ReleaseStatus.SUCCEEDED) {
        var counts = new ReleaseCounts(0, 0, 0, remote.jobs.size());
        output.printMessage(
            roll.isDryRun
                ? new ReleasePlan(counts, List.of(), List.of(), List.of(), Map.of())
                : summary,
            ReleaseViews.describeCounts(name, counts));
        return ExitCodes.SUCCESS;
      }
      if (waits) {
        changed.forEach(upload::addJob);
      }
      Map<String, List<FieldChange>> diffs =
          reportChecks(reader, changed, pruned, upload.finishUpload(changed, pruned));
      var request =
          new ApplyRequest(
              upload.getId(),
              changed.size() + pruned.size(),
              summary == null ? 0 : summary.generation(),
              roll.maxParallelJobs,
              "%x %b %b".formatted(reader.getContentHash(), prunes, takesOwnership));
      if (roll.isDryRun) {
        return ReleaseViews.printPlan(
            output,
            name,
            client.getClient().execute(ReleaseApi.planApply(name, request)).withDiffs(diffs));
      }
      ReleaseStart start = client.execute(ReleaseApi.applyRelease(name, request));
      isAccepted = true;
      if (client.idempotency.isExplicit()) {
        // The result may be that of an earlier run, which had another upload.
        upload.close();
      }
      upload.markApplied();
      return watcher.followStart(start, roll.detaches);
    }
  }

  private String getReleaseName() {
    if (explicitName != null) {
      return Fields.parseName("--release", explicitName);
    }
    String name = String.valueOf(directory.toAbsolutePath().normalize().getFileName());
    if (!Fields.isName(name)) {
      throw new CommandException(
          "the directory's name %s is not valid for a release; choose one with --release"
              .formatted(InvalidFieldException.quoteValue(name)));
    }
    return name;
  }

  /** The summary is read first, so that its generation also covers the list. */
  private RemoteRelease readRelease(String name) {
    ReleaseSummary summary = ReleaseWatcher.findRelease(client, name);
    Map<String, OwnedJob> jobs = new LinkedHashMap<>();
    if (summary != null) {
      client
          .listAll(ReleaseApi.listJobs(name))
          .forEach(job -> jobs.put(Namespaces.qualifyName(job.namespace(), job.name()), job));
    }
    return new RemoteRelease(summary, jobs, new Fingerprints(jobs, digests.keepsDigests));
  }

  private boolean mustWait(RemoteRelease remote) {
    return !roll.isDryRun
        && remote.summary != null
        && remote.summary.status() == ReleaseStatus.RUNNING;
  }

  private static List<LocalJob> selectChanged(Map<String, LocalJob> jobs, Fingerprints stored) {
    return jobs.values().stream()
        .filter(job ->
            job.upload() != null
                && !stored.isUnchanged(
                    job.name(), Objects.requireNonNull(job.upload().fingerprint())))
        .toList();
  }

  private List<OwnedJob> selectPruned(
      String name, Map<String, LocalJob> jobs, RemoteRelease remote) {
    List<OwnedJob> missing =
        List.copyOf(Maps.filterKeys(remote.jobs, key -> !jobs.containsKey(key)).values());
    if (missing.isEmpty()) {
      return missing;
    } else if (!prunes) {
      Output.printProgress(
          "warning: the directory lacks %d of the release's jobs, such as %s; --prune stops them"
              .formatted(missing.size(), missing.getFirst().name()));
      return List.of();
    } else if (explicitName == null && missing.size() == remote.jobs.size()) {
      throw new CommandException(
          ("the directory has none of the %d jobs of release %s, which may be that of another"
                  + " directory of this name; to prune them all, pass --release %2$s")
              .formatted(missing.size(), name));
    }
    return missing;
  }

  /** Throws if a job has a problem. Returns the changed fields, by qualified name. */
  private static Map<String, List<FieldChange>> reportChecks(
      JobDirectory reader, List<LocalJob> jobs, List<OwnedJob> pruned, List<CheckedJob> results) {
    Map<String, List<FieldChange>> diffs = new HashMap<>();
    List<Supplier<String>> problems = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      LocalJob job = index < jobs.size() ? jobs.get(index) : null;
      OwnedJob owned = job == null ? pruned.get(index - jobs.size()) : null;
      String name =
          owned == null
              ? Objects.requireNonNull(job).name()
              : Namespaces.qualifyName(owned.namespace(), owned.name());
      CheckedJob result = results.get(index);
      Problem problem = result.problem();
      if (problem != null) {
        problems.add(() ->
            "%sjob %s: %s"
                .formatted(
                    job == null ? "" : reader.locateField(job, problem.field()) + ": ",
                    name,
                    problem.detail()));
      }
      if (result.warnings() != null) {
        result.warnings().forEach(warning -> warnings.add("job %s: %s".formatted(name, warning)));
      }
      if (result.changes() != null) {
        diffs.put(name, result.changes());
      }
    }
    Problems.requireNone(problems);
    Problems.printWarnings(warnings);
    return diffs;
  }
}
