package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.AuditLog;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private final ControllerFixture fixture = new ControllerFixture();
  private int changeCount;

  @Test
  void everyRecordSurvivesCompressionAndASnapshot() throws IOException {
    recordChanges(5000);
    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 0).writeTo(bytes);

    AuditLog log =
        Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state().getAuditLog();

    assertThat(log.chunks().size()).isGreaterThan(5);
    assertThat(listSubjects(log))
        .isEqualTo(IntStream.range(0, 5000).mapToObj(index -> "job-" + index).toList());
  }

  @Test
  void oldestRecordsAreDroppedBeyondTheByteLimit() {
    fixture.controller.recordStateBudget(16 * 10_000);
    recordChanges(20_000);

    AuditLog log = fixture.getState().getAuditLog();
    assertThat(log.chunkBytes()).isBetween(5000L, 15_000L);
    List<String> subjects = listSubjects(log);
    assertThat(subjects.getFirst()).isEqualTo("job-" + log.chunks().first().getFirstNumber());
    assertThat(subjects.getLast()).isEqualTo("job-19999");
  }

  @Test
  void noNamespacePushesOutTheRecordsOfAnother() throws IOException {
    fixture.controller.recordStateBudget(16 * 30_000);
    List<String> quietSubjects = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      quietSubjects.add("job-" + changeCount);
      recordChanges("quiet", 1);
      recordChanges("busy", 2000);
    }
    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 0).writeTo(bytes);
    AuditLog log =
        Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state().getAuditLog();

    assertThat(log.chunkBytes()).isLessThan(30_000);
    assertThat(log.getOwnedBytes("busy"))
        .isEqualTo(fixture.getState().getAuditLog().getOwnedBytes("busy"));
    assertThat(listSubjects(log))
        .containsAll(quietSubjects)
        .contains("job-39000")
        .doesNotContain("job-1", "job-20000");
  }

  @Test
  void fullLogOfSeveralNamespacesKeepsItsDigest() {
    fixture.checksHistory = true;
    fixture.controller.recordStateBudget(16 * 120_000);
    recordMixedChanges(60);

    AuditLog log = fixture.getState().getAuditLog();
    assertThat(log.chunks().size()).isGreaterThan(64);
    assertThat(listSubjects(log)).contains("job-0").doesNotContain("job-1", "job-2001");
    assertThat(log.getDigest()).isEqualTo(log.computeDigest());
  }

  @Test
  void noChunkIsRewrittenWhileAServerMayRunAnEarlierVersion() {
    fixture.controller.recordStateBudget(16 * 10_000);
    ClusterInfo.Builder info = fixture.proposed.getState().getClusterInfo().toBuilder();
    fixture.proposed.commitTransaction(
        Transaction.newBuilder().setClusterInfo(info.setFeatureLevel(4)).build());
    recordMixedChanges(20);

    AuditLog log = fixture.getState().getAuditLog();
    assertThat(listSubjects(log)).doesNotContain("", "job-0");
    assertThat(log.chunkBytes()).isBetween(10_000L, 25_000L);
  }

  private void recordMixedChanges(int thousandCount) {
    for (int round = 0; round < thousandCount * 5; round++) {
      recordChanges("quiet", 1);
      recordChanges("busy", 199);
    }
  }

  @Test
  void recordsLastNinetyDays() {
    recordChanges(2000);
    fixture.advanceBy(TimeUnit.DAYS.toMillis(90));
    recordChanges(1);
    assertThat(listSubjects(fixture.getState().getAuditLog())).contains("job-0");

    fixture.advanceBy(1);
    recordChanges(1);
    assertThat(listSubjects(fixture.getState().getAuditLog())).doesNotContain("job-0");
  }

  private void recordChanges(int count) {
    recordChanges("", count);
  }

  private void recordChanges(String namespace, int count) {
    for (int index = 0; index < count; index++, changeCount++) {
      Command command =
          Command.newBuilder()
              .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(changeCount + 1L))
              .setRecordAudit(RecordAudit.getDefaultInstance())
              .setAudit(
                  AuditRecord.newBuilder()
                      .setNamespace(namespace)
                      .setTokenName("ci")
                      .setAction("put_job")
                      .setSubject("job-" + changeCount))
              .build();
      fixture.controller.decideCommand(command, 1, fixture.proposed.getSequence());
    }
    fixture.runUntilSettled();
  }

  private static List<String> listSubjects(AuditLog log) {
    List<AuditRecord> records = new ArrayList<>();
    for (AuditChunk chunk : log.chunks()) {
      records.addAll(AuditLog.decompressChunk(chunk).getRecordsList());
    }
    log.openRecords().forEach(records::add);
    return records.stream().map(AuditRecord::getSubject).toList();
  }
}
