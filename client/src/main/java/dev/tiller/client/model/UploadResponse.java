package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The check of each job of a part, and then of each pruned one, in the order of the request. If one
 * has a problem, nothing of the part is stored.
 */
public record UploadResponse(List<CheckedJob> results) {
  /** It has either an {@code action} or a {@code problem}. */
  public record CheckedJob(
      @Nullable ReleaseAction action,
      @Nullable Problem problem,
      @Nullable List<String> warnings,
      @Nullable List<FieldChange> changes) {}
}
