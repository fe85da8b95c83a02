package dev.tiller.server.http.endpoints;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Variable;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.jobspec.Units;
import org.jspecify.annotations.Nullable;

/** Turns a submitted job definition into its command. */
final class JobSubmissions {
  private JobSubmissions() {}

  static PutJob.Builder parseSubmission(
      Exchange exchange, @Nullable String name, JobDefinition job) {
    JobSpec spec = JobSpecParser.parseJob(name, job);
    if (spec.getTask().getLeaseMs() > exchange.getMaxLeaseMillis()) {
      throw new InvalidFieldException(
          "lease",
          "exceeds max_lease=%s of the servers' configuration"
              .formatted(Units.formatDuration(exchange.getMaxLeaseMillis())));
    }
    for (Variable variable : spec.getTask().getEnvList()) {
      checkNotRedacted("env." + variable.getName(), variable.getValue());
    }
    for (int index = 0; index < spec.getTask().getFilesCount(); index++) {
      checkNotRedacted("files[" + index + "].content", spec.getTask().getFiles(index).getContent());
    }
    return PutJob.newBuilder().setSpec(spec).setKeepCount(job.count() == null);
  }

  private static void checkNotRedacted(String field, String value) {
    if (value.equals(Visibility.PLACEHOLDER)) {
      throw new InvalidFieldException(
          field, "is the placeholder that a read token sees; read the job with a deploy token");
    }
  }
}
