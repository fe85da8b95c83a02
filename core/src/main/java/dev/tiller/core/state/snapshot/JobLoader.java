package dev.tiller.core.state.snapshot;

import com.google.common.collect.Lists;
import com.google.protobuf.CodedInputStream;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.JobChecksum;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.VolumeIndex;
import dev.tiller.core.state.apply.PendingHashes;
import dev.tiller.core.state.apply.VersionWriter;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.collections.Partitioned;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Builds the jobs of one partition, each from its last message. It parses no earlier one. */
final class JobLoader {
  private static final int MESSAGES_PER_TASK = 2048;

  /** Holds the tags and lengths before a job's name, and most names. */
  private static final int PREFIX_BYTES = 128;

  private record NamedMessage(String name, StoredMessage message) {}

  /** The base with the partition's jobs, and what is derived from each of them. */
  final ClusterState fork;

  /** Only format version 1 has versions that are not packed. */
  final List<ContentChange> contentChanges = new ArrayList<>();

  /** The size of the messages that were parsed. */
  long byteCount;

  private JobLoader(ClusterState base, List<NamedMessage> messages, boolean packsVersions) {
    fork = new ClusterState(base);
    fork.jobs = base.jobs.createEditable();
    var reader = new StoredMessage.Reader();
    Set<String> loadedNames = HashSet.newHashSet(messages.size());
    for (NamedMessage named : messages.reversed()) {
      if (loadedNames.add(named.name())) {
        JobWrite write = reader.parseMessage(named.message(), Transaction.parser()).getJobWrites(0);
        if (!write.getDeleteJob()) {
          addJob(write, packsVersions);
          byteCount += named.message().length();
        }
      }
    }
  }

  /** Returns the loader of each partition. {@code base} must have no jobs. */
  static List<JobLoader> loadPartitions(
      ClusterState base, List<StoredMessage> messages, boolean packsVersions, ListMapper mapper) {
    return Partitioned.mapPartitions(
        mapper,
        mapper.mapAll(Lists.partition(messages, MESSAGES_PER_TASK), JobLoader::readNames),
        named -> new JobLoader(base, named, packsVersions));
  }

  /** A damaged name selects the wrong messages, which the snapshot's digest then reveals. */
  private static Partitioned<NamedMessage> readNames(List<StoredMessage> messages) {
    var named = new Partitioned<NamedMessage>();
    byte[] prefix = new byte[PREFIX_BYTES];
    for (StoredMessage message : messages) {
      int length = Math.min(prefix.length, message.length());
      message.source().copyTo(message.offset(), prefix, length);
      String name;
      try {
        CodedInputStream input = CodedInputStream.newInstance(prefix, 0, length);
        input.readTag();
        input.readRawVarint32();
        boolean hasName = input.readTag() >>> 3 == JobWrite.NAME_FIELD_NUMBER;
        name = hasName ? input.readString() : "";
      } catch (IOException _) {
        name =
            new StoredMessage.Reader()
                .parseMessage(message, Transaction.parser())
                .getJobWrites(0)
                .getName();
      }
      named.addValue(JobPartitions.getIndex(name), new NamedMessage(name, message));
    }
    return named;
  }

  private void addJob(JobWrite write, boolean packsVersions) {
    String name = write.getName();
    long nameHash = Digests.hashName(name);
    var hashes = new PendingHashes();
    VersionWriter writer = new VersionWriter(nameHash, List.of(), hashes);
    List<JobVersion> versions =
        writer.writeVersions(write, StoredVersions.restoreParts(write.getPutVersionsList()));
    long definitionSum =
        writer.addedDigest
            + hashes.computeSum()
            + Digests.hashRecord(nameHash + Digests.JOB_SEED, write.getJob());
    IntTrie<Slot> slots = IntTrie.copyOfSorted(write.getPutSlotsList(), Slot::getIndex);
    var job =
        new JobState(
            name,
            write.getJob(),
            versions,
            slots,
            JobSummary.countSlots(slots),
            VolumeIndex.indexSlots(slots),
            new JobChecksum(definitionSum, Digests.hashSlots(name, slots)));
    fork.digest += job.checksum().getTotal();
    StateBudget.chargeVersions(fork, name, writer.addedChargeBytes, List.of(), versions);
    if (packsVersions) {
      contentChanges.add(ContentChange.compareVersions(List.of(), versions, writer.contents));
    }
    fork.replaceJob(null, job, /* recordsChanged= */ true, /* slotUsageChanged= */ true);
    for (int index = 0; index < write.getPutSlotsCount(); index++) {
      fork.countSlot(null, write.getPutSlots(index));
    }
  }
}
