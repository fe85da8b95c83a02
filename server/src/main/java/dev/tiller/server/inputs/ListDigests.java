package dev.tiller.server.inputs;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tiller.client.model.TaskAddress;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Hashes what a template can show of one job's tasks. Running tasks keep these hashes, so a later
 * version that computes them differently must give them other keys.
 */
final class ListDigests {
  private ListDigests() {}

  /** Omits the task ids, and all fields that are not among {@code fieldNames}. */
  static ByteString hashAddresses(List<TaskAddress> addresses, Set<String> fieldNames) {
    Hasher hasher = Hashing.sha256().newHasher().putInt(addresses.size());
    for (TaskAddress address : addresses) {
      hasher.putInt(fieldNames.contains("slot") ? address.slot() : 0);
      putText(hasher, fieldNames.contains("address") ? address.address() : "");
      putText(hasher, fieldNames.contains("worker") ? address.worker() : "");
      putText(hasher, fieldNames.contains("datacenter") ? address.datacenter() : "");
      new TreeMap<>(address.ports())
          .forEach((name, port) -> {
            if (fieldNames.contains("ports." + name)) {
              putText(hasher.putInt(port), name);
            }
          });
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  static ByteString hashTaskIds(List<TaskAddress> addresses) {
    Hasher hasher = Hashing.sha256().newHasher();
    addresses.forEach(address -> hasher.putLong(address.taskId()));
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  private static void putText(Hasher hasher, String text) {
    hasher.putInt(text.length()).putUnencodedChars(text);
  }
}
