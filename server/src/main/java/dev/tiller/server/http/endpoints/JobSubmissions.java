package dev.tiller.server.http.endpoints;

import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.PutJob;
import dev.tiller.server.jobspec.JobSpecParser;
import org.jspecify.annotations.Nullable;

/** Turns a submitted job definition into its command. */
final class JobSubmissions {
  private JobSubmissions() {}

  static PutJob.Builder parseSubmission(@Nullable String name, JobDefinition job) {
    return PutJob.newBuilder()
        .setSpec(JobSpecParser.parseJob(name, job))
        .setKeepCount(job.count() == null);
  }
}
