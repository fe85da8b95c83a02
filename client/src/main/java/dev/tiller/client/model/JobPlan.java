package dev.tiller.client.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What submitting a definition would do.
 *
 * @param currentVersion 0 if the job does not exist; pass it as the expected version of the submit
 * @param placeCount new tasks for slots that have none
 * @param replaceCount tasks that would be replaced
 * @param preemptCount tasks of other jobs that would be stopped to free capacity
 * @param blockedCount tasks that would fit on no worker
 * @param warnings absent if there are none
 */
public record JobPlan(
    String name,
    long currentVersion,
    List<FieldChange> changes,
    int placeCount,
    int replaceCount,
    int stopCount,
    int keepCount,
    int preemptCount,
    int blockedCount,
    @Nullable String blockedReason,
    List<Placement> placements,
    String namespace,
    @Nullable List<String> warnings) {

  /** Returns this plan with {@code texts} after its own warnings. */
  public JobPlan withWarnings(List<String> texts) {
    return texts.isEmpty()
        ? this
        : new JobPlan(
            name,
            currentVersion,
            changes,
            placeCount,
            replaceCount,
            stopCount,
            keepCount,
            preemptCount,
            blockedCount,
            blockedReason,
            placements,
            namespace,
            warnings == null ? texts : Stream.concat(warnings.stream(), texts.stream()).toList());
  }

  /** The number of new tasks that one worker would get. */
  public record Placement(String worker, int taskCount) {}
}
