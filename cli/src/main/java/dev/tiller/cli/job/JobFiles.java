package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.Problem;
import dev.tiller.server.jobspec.JobSpecParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads, validates and plans the jobs of job files. */
final class JobFiles {
  private JobFiles() {}

  /** Reads {@code files}, where "-" is standard input. No two jobs may have the same name. */
  static List<JobFileEntry> readJobs(List<Path> files) throws IOException {
    Map<String, JobFileEntry> entriesByName = new LinkedHashMap<>();
    for (Path file : files) {
      if (Files.isDirectory(file)) {
        throw new CommandException(file + " is a directory; name the job files in it");
      }
      List<JobFileEntry> entries =
          file.toString().equals("-")
              ? JobFileReader.readJobs(System.in, "stdin")
              : JobFileReader.readJobs(file);
      for (JobFileEntry entry : entries) {
        JobFileEntry previous = entriesByName.put(entry.name(), entry);
        if (previous != null) {
          throw new CommandException(
              "%s: job %s is already defined at %s"
                  .formatted(
                      entry.locateField("name"), entry.name(), previous.locateField("name")));
        }
      }
    }
    return List.copyOf(entriesByName.values());
  }

  /** Reports every invalid job, and throws if there is one. It needs no server. */
  static void validateJobs(List<JobFileEntry> entries) {
    int invalidCount = 0;
    for (JobFileEntry entry : entries) {
      try {
        var _ = JobSpecParser.parseJob(entry.name(), entry.definition());
      } catch (InvalidFieldException invalid) {
        Output.printProgress(describeFailure(entry, invalid.getField(), invalid));
        invalidCount++;
      }
    }
    if (invalidCount > 0) {
      throw new CommandException(
          "%d of %d jobs are invalid; nothing was changed".formatted(invalidCount, entries.size()));
    }
  }

  /** Returns a plan for each entry, or reports every invalid job and throws. */
  static List<JobPlan> planJobs(ClientOptions client, List<JobFileEntry> entries) {
    validateJobs(entries);
    return client
        .executeAll(entries.stream().map(entry -> Api.planJob(entry.definition())).toList())
        .stream()
        .map(CompletableFuture::join)
        .toList();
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
            entry.name(),
            failure.getMessage());
  }
}
