package dev.tiller.core.state.apply;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the publication of an entry reads of it. The leader builds it when it encodes the entry, so
 * that its replica thread does not load the entry's records again after the commit.
 *
 * @param jobNames one for each write
 * @param namespaces those whose users can see the entry. {@link Flow#NO_NAMESPACE} stands for all
 * @param starts the id, the start time and the request time of each started task that it writes
 */
public record EntrySummary(
    long term,
    long sequence,
    List<String> jobNames,
    List<String> namespaces,
    LongList starts,
    List<Integer> deletedWorkerIds,
    List<String> deletedTokenHashes,
    boolean hasPutTokens,
    boolean hasNamespaceRemovals) {
  public static final int VALUES_PER_START = 3;

  public static EntrySummary summarizeEntry(Entry entry) {
    List<String> jobNames = new ArrayList<>();
    Set<String> namespaces = new HashSet<>();
    LongList starts = new LongArrayList();
    List<String> deletedTokenHashes = new ArrayList<>();
    List<Integer> deletedWorkerIds = new ArrayList<>();
    boolean hasPutTokens = false;
    boolean hasNamespaceRemovals = false;
    for (Transaction transaction : entry.getTransactionsList()) {
      for (JobWrite write : transaction.getJobWritesList()) {
        jobNames.add(write.getName());
        namespaces.add(Namespaces.getNamespace(write.getName()));
        addStarts(write, starts);
      }
      for (ReleaseWrite write : transaction.getReleaseWritesList()) {
        if (write.getStatusChanged()) {
          namespaces.add(Namespaces.getNamespace(write.getName()));
        }
      }
      for (Incident incident : transaction.getIncidentsList()) {
        String subject = incident.getSubject();
        namespaces.add(
            subject.startsWith("job:")
                ? Namespaces.getNamespace(subject.substring(4))
                : Flow.NO_NAMESPACE);
      }
      if (hasWorkerEvents(transaction)
          || transaction.getDeletedWorkerIdsCount() > 0
          || transaction.hasClusterInfo()) {
        namespaces.add(Flow.NO_NAMESPACE);
        deletedWorkerIds.addAll(transaction.getDeletedWorkerIdsList());
      }
      if (transaction.getDeletedTokenHashesCount() > 0) {
        deletedTokenHashes.addAll(transaction.getDeletedTokenHashesList());
      }
      hasPutTokens |= transaction.getPutTokensCount() > 0;
      hasNamespaceRemovals |= transaction.getClusterInfo().getNamespaceRemovalsCount() > 0;
    }
    return new EntrySummary(
        entry.getTerm(),
        entry.getSequence(),
        jobNames,
        List.copyOf(namespaces),
        starts,
        deletedWorkerIds,
        deletedTokenHashes,
        hasPutTokens,
        hasNamespaceRemovals);
  }

  private static boolean hasWorkerEvents(Transaction transaction) {
    return switch (transaction.getWorkerChange()) {
      case STATUS, FAULT -> transaction.getPutWorkersCount() > 0;
      case HOLD, LOST_TASKS, RESPONSIVENESS, VOLUMES, UNRECOGNIZED -> false;
    };
  }

  private static void addStarts(JobWrite write, LongList starts) {
    for (int index = 0; index < write.getPutSlotsCount(); index++) {
      Task task = write.getPutSlots(index).getTask();
      if (Slots.isStarted(task)) {
        starts.add(task.getId());
        starts.add(task.getStartedAtMs());
        starts.add(task.getRequestedAtMs());
      }
    }
  }
}
