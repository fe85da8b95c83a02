package dev.tiller.cli.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.tiller.client.model.OwnedJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells from the fingerprints of a release's jobs which files need no parsing, and which jobs no
 * upload. A fingerprint is "DEFINITION.FILE.COUNT": a hash of the job, one of everything that its
 * file's jobs depend on, and the number of those jobs.
 */
final class Fingerprints {
  static final Fingerprints NONE = new Fingerprints(Map.of(), /* keepsDigests= */ false);

  private static final HashFunction HASH_FUNCTION = Hashing.farmHashFingerprint64();

  private record Fingerprint(String definitionHash, String fileHash, String jobCount) {}

  private final Map<String, Fingerprint> fingerprintsByJob;
  private final Map<String, List<String>> jobNamesByFileHash;

  /** {@code jobs} is by qualified name. A tag may have moved, unless it is to keep its digest. */
  Fingerprints(Map<String, OwnedJob> jobs, boolean keepsDigests) {
    fingerprintsByJob = HashMap.newHashMap(jobs.size());
    jobNamesByFileHash = HashMap.newHashMap(jobs.size());
    jobs.forEach((name, job) -> {
      String[] parts = Objects.requireNonNullElse(job.fingerprint(), "").split("\\.", -1);
      if (parts.length == 3 && (keepsDigests || !job.hasImageTag())) {
        fingerprintsByJob.put(name, new Fingerprint(parts[0], parts[1], parts[2]));
        jobNamesByFileHash.computeIfAbsent(parts[1], _ -> new ArrayList<>()).add(name);
      }
    });
  }

  /** {@code context} has whatever else the file's jobs depend on. */
  static String hashFile(byte[] content, String context) {
    return HASH_FUNCTION.hashString(HASH_FUNCTION.hashBytes(content) + context, UTF_8).toString();
  }

  static String createFingerprint(byte[] definitionJson, String fileHash, int jobCount) {
    return HASH_FUNCTION.hashBytes(definitionJson) + "." + fileHash + "." + jobCount;
  }

  /** Returns the jobs of the file if the cluster has all of them as they are, or else none. */
  List<String> findUnchangedJobs(String fileHash) {
    List<String> names = jobNamesByFileHash.getOrDefault(fileHash, List.of());
    Fingerprint first = names.isEmpty() ? null : fingerprintsByJob.get(names.getFirst());
    return first != null && first.jobCount.equals(Integer.toString(names.size()))
        ? names
        : List.of();
  }

  /** A job whose file has changed only elsewhere is unchanged too. */
  boolean isUnchanged(String jobName, String fingerprint) {
    Fingerprint stored = fingerprintsByJob.get(jobName);
    return stored != null && fingerprint.startsWith(stored.definitionHash + ".");
  }
}
