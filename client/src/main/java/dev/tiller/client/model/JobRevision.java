package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One retained version of a job. {@code changes} compares it with the retained version before it.
 *
 * @param token the name of the token that created it; absent if the cluster did so itself
 * @param restart it was created to replace the tasks, with the same definition
 * @param deletedVersionCount how many versions between this one and the retained one before it are
 *     no longer kept. If it is not 0, {@code changes} includes theirs, which other tokens may have
 *     made.
 */
public record JobRevision(
    long version,
    Instant createdAt,
    boolean stable,
    @Nullable Long revertedToVersion,
    JobDefinition definition,
    List<FieldChange> changes,
    @Nullable String token,
    boolean restart,
    long deletedVersionCount) {}
