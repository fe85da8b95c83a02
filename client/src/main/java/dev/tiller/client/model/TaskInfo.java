package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to fill a slot.
 *
 * @param id the task's fencing token
 * @param slot the index in the job; for a system job, the worker's id
 * @param stopReason such as "completed", "failed", "updated" or "lost"
 * @param failureCount the slot's consecutive failures
 * @param stateUnknown true if the task was last known to be starting or running, as {@code state}
 *     says, and its worker no longer renews its lease; otherwise absent
 * @param leaseEndsAt set while its worker does not renew its lease. The task has ended by then,
 *     unless the worker returns
 * @param devices the paths of a live task's devices, if it has any
 */
public record TaskInfo(
    long id,
    String job,
    int slot,
    long jobVersion,
    String worker,
    TaskState state,
    boolean healthy,
    Map<String, Integer> ports,
    @Nullable Instant startedAt,
    @Nullable Instant endedAt,
    @Nullable String stopReason,
    @Nullable Integer exitCode,
    @Nullable String detail,
    int failureCount,
    String namespace,
    @Nullable Boolean stateUnknown,
    @Nullable Instant leaseEndsAt,
    @Nullable List<String> devices) {}
