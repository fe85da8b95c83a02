package dev.tiller.client.model;

import java.util.List;

/**
 * What an apply or a revert would do.
 *
 * @param problems why it would be refused
 * @param changes by job, without those that keep a job. One whose tasks would not all fit has the
 *     status BLOCKED
 */
public record ReleasePlan(
    ReleaseCounts jobs,
    List<String> problems,
    List<String> warnings,
    List<ReleaseChangeInfo> changes) {}
