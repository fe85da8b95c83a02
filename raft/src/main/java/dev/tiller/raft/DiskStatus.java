package dev.tiller.raft;

/** How far a server's files can be trusted when it starts. */
public enum DiskStatus {
  /** They hold everything that this server has acknowledged. */
  INTACT,
  /** They show no damage, but could be an old copy. */
  UNVERIFIED,
  /** They may lack something that this server has acknowledged. An empty directory is damaged. */
  DAMAGED,
  /** They come with a bootstrap token, so they are new or an image of a new directory. */
  FOUNDING
}
