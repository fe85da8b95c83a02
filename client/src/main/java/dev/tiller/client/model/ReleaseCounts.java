package dev.tiller.client.model;

/** The jobs of a release, by what an apply or a revert does to them. */
public record ReleaseCounts(int create, int update, int prune, int unchanged) {
  public boolean hasChanges() {
    return create + update + prune > 0;
  }
}
