package dev.tiller.server.log.driver;

import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.DiskHook;
import java.util.Random;

/**
 * The configuration of a {@link RaftLog}.
 *
 * @param contacts the servers to contact until the log holds the membership
 * @param segmentBytes the size of new log segments
 * @param random must differ for each start of a server, and be unpredictable to users
 */
public record RaftLogOptions(
    Peer self,
    Membership contacts,
    Disk disk,
    DiskHook diskHook,
    int segmentBytes,
    CompactionPolicy compaction,
    RaftOptions.Limits limits,
    Random random) {}
