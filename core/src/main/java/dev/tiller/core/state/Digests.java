package dev.tiller.core.state;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digest is the sum of a hash of each primary record, so apply maintains it in constant time.
 * These hashes are part of the stored format.
 */
public final class Digests {
  public static final long JOB_SEED = 1;
  public static final long VERSION_SEED = 2;
  public static final long SLOT_SEED = 3;
  public static final long WORKER_SEED = 4;
  public static final long CLUSTER_SEED = 5;
  public static final long TOKEN_SEED = 6;
  static final long INCIDENT_SEED = 7;
  static final long IDEMPOTENCY_SEED = 8;
  public static final long SECRET_SEED = 16;
  public static final long NAMESPACE_SEED = 20;
  public static final long AUDIT_SEED = 21;

  private static final HashFunction HASH_FUNCTION = Hashing.farmHashFingerprint64();

  private static final int BUFFER_BYTES = 2048;
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);

  private Digests() {}

  /** Returns 0 for a null or default {@code message}. */
  public static long hashRecord(long seed, @Nullable MessageLite message) {
    if (message == null || message.getSerializedSize() == 0) {
      return 0;
    }
    int size = message.getSerializedSize();
    byte[] bytes = size <= BUFFER_BYTES ? BUFFER.get() : new byte[size];
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(bytes, 0, size);
      message.writeTo(output);
      output.checkNoSpaceLeft();
    } catch (IOException | RuntimeException _) {
      // Protobuf memoizes a record's size, so one that has changed in memory can fail to encode.
      // The hash of no bytes differs from that of the written record, like that of other damage.
      size = 0;
    }
    return HashCommon.murmurHash3(HASH_FUNCTION.hashBytes(bytes, 0, size).asLong() ^ seed);
  }

  public static long hashName(String name) {
    return HASH_FUNCTION.hashBytes(name.getBytes(StandardCharsets.UTF_8)).asLong();
  }

  public static long hashRenewal(int workerId, long sequence) {
    return sequence == 0 ? 0 : HashCommon.murmurHash3(HashCommon.murmurHash3(sequence) + workerId);
  }

  public static long hashVersion(long nameHash, JobVersion version) {
    return hashRecord(nameHash + VERSION_SEED, clearOffset(version)) + version.getDigestOffset();
  }

  public static JobVersion clearOffset(JobVersion version) {
    return version.getDigestOffset() == 0
        ? version
        : version.toBuilder().clearDigestOffset().build();
  }

  /** Computes the share of the digest of one job's records. */
  public static long hashJob(JobState job) {
    return hashDefinition(job.name(), job.record(), job.versions())
        + hashSlots(job.name(), job.slots());
  }

  static long hashDefinition(String name, Job job, List<JobVersion> versions) {
    long nameHash = hashName(name);
    long sum = hashRecord(nameHash + JOB_SEED, job);
    for (JobVersion version : versions) {
      sum += hashVersion(nameHash, version);
    }
    return sum;
  }

  public static long hashSlots(String name, IntTrie<Slot> slots) {
    long nameHash = hashName(name);
    long sum = 0;
    for (Slot slot : slots.toList()) {
      sum += hashRecord(nameHash + SLOT_SEED, slot);
    }
    return sum;
  }

  /** Computes the share of the digest of one worker's record and last renewal. */
  public static long hashWorker(ClusterState state, WorkerState worker) {
    return hashRecord(WORKER_SEED, worker.worker())
        + hashRenewal(worker.id(), state.getRenewalSequence(worker.id()));
  }

  public static long hashIdempotencyRecord(IdempotencyRecord record) {
    return hashRecord(IDEMPOTENCY_SEED, record);
  }

  /** Computes the share of the digest of the cluster's info, tokens, namespaces and incidents. */
  public static long hashClusterRecords(ClusterState state) {
    long sum = hashRecord(CLUSTER_SEED, state.clusterInfo) + hashIncidents(state.incidents);
    for (Token token : state.getStoredTokens()) {
      sum += hashRecord(TOKEN_SEED, token);
    }
    for (Namespace namespace : state.namespaces.records.getValues()) {
      sum += hashRecord(NAMESPACE_SEED, namespace);
    }
    return sum;
  }

  public static long hashIncidents(List<Incident> incidents) {
    long sum = 0;
    for (Incident incident : incidents) {
      sum += hashRecord(INCIDENT_SEED, incident);
    }
    return sum;
  }
}
