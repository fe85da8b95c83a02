package dev.tiller.server.http.endpoints;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.server.http.messages.ProblemException;
import java.util.Set;

/** Refuses a read of a job whose records have changed in this server's memory. */
final class JobVerifier {
  private JobVerifier() {}

  /** Returns {@code job}, in time that is independent of its count of slots. */
  static JobState verifyDefinition(JobState job) {
    return requireIntact(job, job.hasIntactDefinition());
  }

  /** Like {@link #verifyDefinition}, but returns the job with the counts that its slots give. */
  static JobState verifyCounts(JobState job) {
    JobSummary counts = JobSummary.countSlots(job.slots());
    return counts.equals(job.storedSummary())
        ? verifyDefinition(job)
        : verifyAllRecords(job).withSummary(counts);
  }

  /** Like {@link #verifyDefinition}, for a read that visits the job's slots. */
  static JobState verifyAllRecords(JobState job) {
    return requireIntact(job, job.hasIntactDefinition() && job.hasIntactSlots());
  }

  /** Verifies a job once for a request. An ended task can outlast its job. */
  static void verifyJob(ClusterState state, String jobName, Set<String> verifiedJobNames) {
    JobState job = verifiedJobNames.add(jobName) ? state.findJob(jobName) : null;
    if (job != null) {
      verifyAllRecords(job);
    }
  }

  private static JobState requireIntact(JobState job, boolean isIntact) {
    if (!isIntact) {
      throw new ProblemException(
          503, "job=%s is damaged in this server's memory".formatted(job.name()));
    }
    return job;
  }
}
