package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of the changes for an apply. Parts may be sent in any order, and at the same time.
 *
 * @param uploadId any text that is the same in all parts, such as a UUID
 * @param prune jobs of the release to stop
 * @param takeOwnership takes {@code jobs} from other releases that own them
 * @param listChanges returns the changed fields of each updated job
 */
public record UploadRequest(
    @Nullable String uploadId,
    @Nullable List<UploadedJob> jobs,
    @Nullable List<PrunedJob> prune,
    @Nullable Boolean takeOwnership,
    @Nullable Boolean listChanges) {

  /** {@code fingerprint} is a hash of the client's choice. See {@link OwnedJob}. */
  public record UploadedJob(@Nullable JobDefinition definition, @Nullable String fingerprint) {}

  /** Without a {@code namespace}, the job is in that of the release. */
  public record PrunedJob(@Nullable String name, @Nullable String namespace) {}
}
