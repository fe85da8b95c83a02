package dev.tiller.client.model;

import java.util.List;
import java.util.Map;

/**
 * What an apply or a revert would do.
 *
 * @param problems why it would be refused
 * @param changes by job, without those that keep a job. One whose tasks would not all fit has the
 *     status BLOCKED
 * @param diffs the changed fields of a revert's first 1,000 updates, by qualified name. An upload
 *     returns those of an apply
 */
public record ReleasePlan(
    ReleaseCounts jobs,
    List<String> problems,
    List<String> warnings,
    List<ReleaseChangeInfo> changes,
    Map<String, List<FieldChange>> diffs) {
  public ReleasePlan withDiffs(Map<String, List<FieldChange>> newDiffs) {
    return new ReleasePlan(jobs, problems, warnings, changes, newDiffs);
  }
}
