package dev.tiller.server.inputs;

import com.google.common.primitives.Ints;
import dev.tiller.core.model.Namespaces;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * The secrets and jobs from which inputs were rendered, as a bounded number of hashes. A collision
 * only causes a rendering whose result is not sent.
 */
final class Sources {
  /** Inputs with more sources depend on their whole namespace. */
  private static final int MAX_HASH_COUNT = 64;

  private final String namespace;
  private final IntSet hashes = new IntOpenHashSet(2);
  private boolean hasExports;

  Sources(String namespace) {
    this.namespace = namespace;
  }

  void addSecret(String qualifiedName) {
    addHash(hashSecret(qualifiedName));
  }

  void addJob(String qualifiedName) {
    addHash(qualifiedName.hashCode());
  }

  void addExports() {
    hasExports = true;
  }

  int[] getHashes() {
    int[] ownHashes =
        hashes.size() > MAX_HASH_COUNT ? new int[] {hashNamespace(namespace)} : hashes.toIntArray();
    return hasExports ? Ints.concat(ownHashes, new int[] {hashExports(namespace)}) : ownHashes;
  }

  /** Returns the hash that inputs have if they list the jobs exported to {@code namespace}. */
  static int hashExports(String namespace) {
    return ~hashNamespace(namespace);
  }

  /** Returns the hashes, of which inputs that depend on the secret have at least one. */
  static IntSet getSecretHashes(String qualifiedName) {
    return combineWithNamespace(hashSecret(qualifiedName), qualifiedName);
  }

  /** Returns the hashes, of which inputs that depend on the job have at least one. */
  static IntSet getJobHashes(String qualifiedName) {
    return combineWithNamespace(qualifiedName.hashCode(), qualifiedName);
  }

  private void addHash(int hash) {
    if (hashes.size() <= MAX_HASH_COUNT) {
      hashes.add(hash);
    }
  }

  private static IntSet combineWithNamespace(int hash, String qualifiedName) {
    return new IntOpenHashSet(
        new int[] {hash, hashNamespace(Namespaces.getNamespace(qualifiedName))});
  }

  private static int hashSecret(String qualifiedName) {
    return ~qualifiedName.hashCode();
  }

  private static int hashNamespace(String namespace) {
    return (namespace + '/').hashCode();
  }
}
