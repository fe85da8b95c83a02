package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.model.JobChange;
import dev.tiller.core.model.Namespaces;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Submits the jobs of job files, and reports each one that fails. */
final class JobSubmitter {
  private final ClientOptions client;
  private final @Nullable Long expectedVersion;
  private final boolean keepsDigests;
  private final DeploySummary summary;
  private final List<JobChange> changes = new ArrayList<>();
  // Qualified names.
  private final Set<String> pendingNames = new HashSet<>();
  private final Set<String> failedNames = new HashSet<>();

  JobSubmitter(
      ClientOptions client,
      @Nullable Long expectedVersion,
      boolean keepsDigests,
      DeploySummary summary) {
    this.client = client;
    this.expectedVersion = expectedVersion;
    this.keepsDigests = keepsDigests;
    this.summary = summary;
  }

  /**
   * Submits each job only after the jobs that it depends on, because it would otherwise accept the
   * result of their previous run. Returns the acknowledged changes.
   */
  List<JobChange> submitJobs(List<JobFileEntry> entries) {
    List<JobFileEntry> remaining = new ArrayList<>(entries);
    entries.forEach(entry -> pendingNames.add(qualifyName(entry, entry.name())));
    while (!remaining.isEmpty()) {
      List<JobFileEntry> ready =
          remaining.stream().filter(entry -> findDependency(entry, pendingNames) == null).toList();
      if (ready.isEmpty()) {
        remaining.forEach(entry -> skipJob(entry, "depends_on has a cycle"));
        break;
      }
      submitConcurrently(ready);
      ready.forEach(entry -> pendingNames.remove(qualifyName(entry, entry.name())));
      remaining.removeIf(entry -> !pendingNames.contains(qualifyName(entry, entry.name())));
    }
    return changes;
  }

  private void submitConcurrently(List<JobFileEntry> ready) {
    List<JobFileEntry> entries = new ArrayList<>();
    for (JobFileEntry entry : ready) {
      String failedDependency = findDependency(entry, failedNames);
      if (failedDependency == null) {
        entries.add(entry);
      } else {
        skipJob(entry, "it depends on " + failedDependency);
      }
    }
    var results =
        client.executeAll(
            entries.stream()
                .map(entry ->
                    Api.putJob(entry.definition())
                        .withExpectedVersion(expectedVersion)
                        .withKeepDigests(keepsDigests))
                .toList());
    for (int index = 0; index < entries.size(); index++) {
      JobFileEntry entry = entries.get(index);
      TillerException failure = ClientOptions.getFailure(results.get(index));
      if (failure == null) {
        changes.add(results.get(index).join());
        JobFiles.printWarnings(entry, changes.getLast().warnings());
      } else {
        reportFailure(
            entry, JobFiles.describeFailure(entry, failure), Failures.getExitCode(failure));
      }
    }
  }

  private void skipJob(JobFileEntry entry, String reason) {
    reportFailure(
        entry,
        "job %s: not submitted, because %s".formatted(entry.formatQualifiedName(), reason),
        ExitCodes.FAILURE);
  }

  private void reportFailure(JobFileEntry entry, String description, int exitCode) {
    failedNames.add(qualifyName(entry, entry.name()));
    Output.printProgress(description);
    summary.addFailure(description, exitCode);
  }

  private @Nullable String findDependency(JobFileEntry entry, Set<String> qualifiedNames) {
    return Objects.requireNonNullElse(entry.definition().dependsOn(), List.<String>of()).stream()
        .filter(name -> qualifiedNames.contains(qualifyName(entry, name)))
        .findFirst()
        .orElse(null);
  }

  private String qualifyName(JobFileEntry entry, String localName) {
    return Namespaces.qualifyName(JobFiles.getNamespace(entry, client), localName);
  }
}
