package dev.tiller.client.model;

import java.util.List;

/**
 * The result of an apply or a revert, whose progress {@link ReleaseSummary} has under {@code
 * number}.
 */
public record ReleaseStart(long number, ChangeOutcome outcome, List<String> warnings) {}
