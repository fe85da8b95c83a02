package dev.tiller.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.apply.EntrySummary;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeLogTest {
  private static final byte[] ENTRY_BYTES = new byte[64 << 10];

  private final ChangeLog log = new ChangeLog(HistoryBounds.DEFAULT.eventBytes());

  @Test
  void floodEvictsNeitherAQuietNamespacesEventsNorTheClusters() {
    appendJobWrites("quiet", 1);
    appendEntry(Transaction.newBuilder().addDeletedWorkerIds(1));
    appendJobWrites("flood", 1000);

    ChangeLog.Page page = log.readEntries(0, "quiet"::equals);

    assertThat(page.complete()).isTrue();
    assertThat(page.entries()).extracting(EncodedEntry::getSequence).startsWith(1L, 2L).isSorted();
    assertThat(log.listEntries().getFirst().getSequence()).isEqualTo(1);
  }

  @Test
  void holdsVolumesAndIncidentsOfAFloodEvictNoEventsOfAQuietNamespace() {
    appendJobWrites("quiet", 1);
    for (int index = 0; index < 300; index++) {
      for (var change : List.of(Transaction.WorkerChange.HOLD, Transaction.WorkerChange.VOLUMES)) {
        appendEntry(
            Transaction.newBuilder()
                .addPutWorkers(Worker.getDefaultInstance())
                .setWorkerChange(change));
      }
      appendEntry(
          Transaction.newBuilder().addIncidents(Incident.newBuilder().setSubject("job:flood/job")));
    }

    ChangeLog.Page page = log.readEntries(0, "quiet"::equals);

    assertThat(page.complete()).isTrue();
    assertThat(page.entries().getFirst().getSequence()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "N1968: each namespace is charged for the whole of an entry that it shares",
      withExceptions = AssertionError.class)
  void floodInTheSameEntriesEvictsNoEventsOfAQuietNamespace() {
    var floodWrite = JobWrite.newBuilder().setName("flood/" + "j".repeat(100));
    var entry =
        Entry.newBuilder()
            .addTransactions(
                Transaction.newBuilder().addJobWrites(JobWrite.newBuilder().setName("quiet/job")));
    for (int index = 0; index < 600; index++) {
      entry.addTransactions(Transaction.newBuilder().addJobWrites(floodWrite));
    }
    for (int sequence = 1; sequence <= 200; sequence++) {
      Entry shared = entry.setSequence(sequence).build();
      log.appendEntry(EntrySummary.summarizeEntry(shared), shared.toByteArray());
    }
    appendJobWrites("flood", 1000);

    assertThat(log.readEntries(0, "quiet"::equals).complete()).isTrue();
  }

  @Test
  void pageIsCompleteOnlyWithoutAGapInItsNamespaces() {
    appendJobWrites("quiet", 1);
    appendJobWrites("flood", 1000);

    long firstSequence = log.readEntries(0, _ -> true).entries().getFirst().getSequence();

    assertThat(log.readEntries(firstSequence - 2, _ -> true).complete()).isFalse();
    ChangeLog.Page page = log.readEntries(firstSequence - 1, _ -> true);
    assertThat(page.complete()).isTrue();
    assertThat(page.entries()).hasSize((int) (log.getLastSequence() - firstSequence + 1));
    log.restartAt(2000);
    assertThat(log.readEntries(1999, "quiet"::equals).complete()).isFalse();
  }

  @Test
  void memoryIsBoundedWhateverTheNumberOfNamespaces() {
    for (int index = 0; index < 3000; index++) {
      appendJobWrites("team" + index, 20);
      assertThat(log.listEntries().size() * (long) ENTRY_BYTES.length)
          .isLessThanOrEqualTo((16 + 4) << 20);
    }
  }

  /** N325. */
  @Test
  void sequencesThatANewEpochPassesOverAreSkipped() {
    appendJobWrites("team", 2);
    log.appendEntry(
        EntrySummary.summarizeEntry(Entry.newBuilder().setSequence(5).build()), ENTRY_BYTES);

    assertThat(LongStream.rangeClosed(0, 5).filter(log::isSkipped)).containsExactly(3L, 4L);
  }

  private void appendJobWrites(String namespace, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      appendEntry(
          Transaction.newBuilder().addJobWrites(JobWrite.newBuilder().setName(namespace + "/job")));
    }
  }

  private void appendEntry(Transaction.Builder transaction) {
    var entry = Entry.newBuilder().setSequence(log.getLastSequence() + 1);
    log.appendEntry(
        EntrySummary.summarizeEntry(entry.addTransactions(transaction).build()), ENTRY_BYTES);
  }
}
