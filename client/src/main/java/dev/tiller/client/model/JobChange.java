package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write to a job. For a dispatch, {@code name} is the child's.
 *
 * @param warnings absent if there are none
 * @param runId see {@link JobDetail#runId}; absent if the server does not report it
 */
public record JobChange(
    String name,
    long version,
    ChangeOutcome outcome,
    String namespace,
    @Nullable List<String> warnings,
    @Nullable Long runId) {

  public JobChange(
      String name,
      long version,
      ChangeOutcome outcome,
      String namespace,
      @Nullable List<String> warnings) {
    this(name, version, outcome, namespace, warnings, null);
  }

  public JobChange(String name, long version, ChangeOutcome outcome, String namespace) {
    this(name, version, outcome, namespace, null);
  }

  public JobChange withWarnings(List<String> texts) {
    return texts.isEmpty() ? this : new JobChange(name, version, outcome, namespace, texts, runId);
  }
}
