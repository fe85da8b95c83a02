package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileException;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.Problem;
import dev.tiller.core.model.Namespaces;
import dev.tiller.server.jobspec.JobSpecParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads, validates and plans the jobs of job files. */
final class JobFiles {
  private JobFiles() {}

  /**
   * Reads {@code files}, where "-" is standard input. Reports every invalid file and job, and then
   * throws if there is one. It needs no server.
   */
  static List<JobFileEntry> readValidJobs(
      List<Path> files, JobVariables variables, ClientOptions client) {
    Map<String, JobFileEntry> entriesByName = new LinkedHashMap<>();
    int invalidFileCount = 0;
    int invalidJobCount = 0;
    int jobCount = 0;
    for (Path file : files) {
      try {
        for (JobFileEntry entry : readFile(file, variables)) {
          jobCount++;
          String problem = findProblem(entry, client, entriesByName);
          if (problem != null) {
            Output.printProgress(problem);
            invalidJobCount++;
          }
        }
      } catch (IOException | JobFileException | CommandException failure) {
        Failures.reportFailure(failure);
        invalidFileCount++;
      }
    }
    var counts = new StringJoiner(", and ", "", "; nothing was changed");
    if (invalidFileCount > 0) {
      counts.add("%d of %d files are invalid".formatted(invalidFileCount, files.size()));
    }
    if (invalidJobCount > 0) {
      counts.add("%d of %d jobs are invalid".formatted(invalidJobCount, jobCount));
    }
    if (invalidFileCount + invalidJobCount > 0) {
      throw new CommandException(counts.toString());
    }
    return List.copyOf(entriesByName.values());
  }

  /** A job's own namespace takes precedence over TILLER_NAMESPACE. */
  static String getNamespace(JobFileEntry entry, ClientOptions client) {
    String own = entry.definition().namespace();
    return own != null
        ? own
        : Objects.requireNonNullElse(client.findNamespace(), Namespaces.DEFAULT);
  }

  private static List<JobFileEntry> readFile(Path file, JobVariables variables) throws IOException {
    if (Files.isDirectory(file)) {
      throw new CommandException(
          file + " is a directory; name the job files in it, or use `tiller apply`");
    }
    return file.toString().equals("-")
        ? JobFileReader.readJobs(System.in, "stdin", variables)
        : JobFileReader.readJobs(file, variables);
  }

  /** Also adds {@code entry} to {@code entriesByName}. */
  private static @Nullable String findProblem(
      JobFileEntry entry, ClientOptions client, Map<String, JobFileEntry> entriesByName) {
    String namespace = getNamespace(entry, client);
    JobFileEntry previous =
        entriesByName.putIfAbsent(Namespaces.qualifyName(namespace, entry.name()), entry);
    if (previous != null) {
      return "%s: job %s is already defined at %s"
          .formatted(entry.locateField("name"), entry.name(), previous.locateField("name"));
    }
    String explicit = client.findExplicitNamespace();
    if (explicit != null && !explicit.equals(namespace)) {
      return "%s: job %s has namespace=%s, but --namespace=%s"
          .formatted(entry.locateField("namespace"), entry.name(), namespace, explicit);
    }
    try {
      var _ = JobSpecParser.parseJob(entry.name(), entry.definition());
      return null;
    } catch (InvalidFieldException invalid) {
      return describeFailure(entry, invalid.getField(), invalid);
    }
  }

  /** Returns a plan for each entry, or reports every job that the server refuses and throws. */
  static List<JobPlan> planJobs(
      ClientOptions client, List<JobFileEntry> entries, boolean keepsDigests) {
    var results =
        client.executeAll(
            entries.stream()
                .map(entry -> Api.planJob(entry.definition()).withKeepDigests(keepsDigests))
                .toList());
    int failureCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      TillerException failure = ClientOptions.getFailure(results.get(index));
      if (failure != null) {
        Output.printProgress(describeFailure(entries.get(index), failure));
        failureCount++;
      } else {
        printWarnings(entries.get(index), results.get(index).join().warnings());
      }
    }
    if (failureCount > 0) {
      throw new CommandException(
          "%d of %d jobs have no plan".formatted(failureCount, entries.size()));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  static void printWarnings(JobFileEntry entry, @Nullable List<String> warnings) {
    if (warnings != null) {
      warnings.forEach(warning ->
          Output.printProgress(
              "warning: job %s: %s".formatted(entry.formatQualifiedName(), warning)));
    }
  }

  static String describeFailure(JobFileEntry entry, TillerException failure) {
    Problem problem = failure.getProblem();
    return describeFailure(entry, problem == null ? null : problem.field(), failure);
  }

  private static String describeFailure(
      JobFileEntry entry, @Nullable String field, Exception failure) {
    return "%sjob %s: %s"
        .formatted(
            field == null ? "" : entry.locateField(field) + ": ",
            entry.formatQualifiedName(),
            failure.getMessage());
  }
}
