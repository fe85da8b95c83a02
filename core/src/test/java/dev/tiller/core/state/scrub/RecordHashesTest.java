package dev.tiller.core.state.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordHashesTest {
  private ClusterState state = ClusterState.EMPTY;
  private RecordHashes hashes = new RecordHashes(state);

  @Test
  void damagedSlotIsDetected() throws Exception {
    verifyDetection(
        () -> Slot.newBuilder().setIndex(300).build(),
        "index_",
        301,
        slot -> List.of(createTransaction().addJobWrites(createJobWrite().addPutSlots(slot))),
        createTransaction().addJobWrites(createJobWrite().addDeletedSlotIndexes(300)));
  }

  @Test
  void damagedTokenIsDetected() throws Exception {
    verifyDetection(
        () -> Token.newBuilder().setHash("hash").setName("ci").build(),
        "name_",
        "cj",
        token -> List.of(createTransaction().addPutTokens(token)),
        createTransaction().addDeletedTokenHashes("hash"));
  }

  @Test
  void damagedNamespaceIsDetected() throws Exception {
    verifyDetection(
        () -> Namespace.newBuilder().setName("team").setWeight(2).build(),
        "weight_",
        3,
        namespace -> List.of(createTransaction().addPutNamespaces(namespace)),
        createTransaction().addDeletedNamespaces("team"));
  }

  @Test
  void damagedSecretIsDetected() throws Exception {
    verifyDetection(
        () -> Secret.newBuilder().setName("key").setKeyId(2).build(),
        "keyId_",
        3L,
        secret -> List.of(createTransaction().addPutSecrets(secret)),
        createTransaction().addPutSecrets(Secret.newBuilder().setName("key")));
  }

  @Test
  void damagedClusterInfoIsDetected() throws Exception {
    verifyDetection(
        () -> ClusterInfo.newBuilder().setFeatureLevel(2).build(),
        "featureLevel_",
        1,
        info -> List.of(createTransaction().setClusterInfo(info)),
        createTransaction().setClusterInfo(ClusterInfo.newBuilder().setFeatureLevel(3)));
  }

  @Test
  void damagedIncidentIsDetected() throws Exception {
    verifyDetection(
        () -> Incident.newBuilder().setSubject("a").build(),
        "subject_",
        "b",
        incident -> List.of(createTransaction().addIncidents(incident)),
        createTransaction().addIncidents(Incident.newBuilder().setSubject("c")));
  }

  @Test
  void damagedAuditRecordIsDetectedWhenItIsSealed() throws Exception {
    verifyDetection(
        () -> AuditRecord.newBuilder().setSubject("a").build(),
        "subject_",
        "b",
        record -> List.of(createTransaction().setAudit(AuditWrite.newBuilder().addRecords(record))),
        createTransaction()
            .setAudit(AuditWrite.newBuilder().setSealedChunk(AuditChunk.getDefaultInstance())));
  }

  @Test
  void damagedAuditChunkIsDetectedWhenItIsDropped() throws Exception {
    verifyDetection(
        () -> AuditChunk.newBuilder().setData(ByteString.copyFromUtf8("a")).build(),
        "data_",
        ByteString.copyFromUtf8("b"),
        chunk ->
            List.of(createTransaction().setAudit(AuditWrite.newBuilder().setSealedChunk(chunk))),
        createTransaction().setAudit(AuditWrite.newBuilder().setDropOldestChunk(true)));
  }

  @Test
  void damagedIdempotencyRecordIsDetectedWhenItIsCopied() throws Exception {
    var builder =
        IdempotencyRecord.newBuilder()
            .setKey(IdempotencyKey.newBuilder().setLow(1))
            .setKeepUntilMs(2);
    verifyDetection(
        builder::build,
        "keepUntilMs_",
        3L,
        record ->
            List.of(
                createTransaction().addIdempotencyRecords(record),
                createTransaction().setRotateIdempotencyRecords(true)),
        createTransaction().addIdempotencyRecords(builder));
  }

  @Test
  void damagedRenewalIsDetected() {
    applyTransaction(createTransaction().addPutWorkers(Worker.newBuilder().setId(1)));
    assertThat(applyTransaction(createRenewal(1))).isTrue();
    assertThat(applyTransaction(createRenewal(2))).isTrue();

    state.renewalSequences = state.renewalSequences.with(1, 6L);

    assertThat(applyTransaction(createRenewal(3))).isFalse();
  }

  /**
   * Tests an intact and a damaged record, each written before and after the hashes were created.
   */
  private <T extends Message> void verifyDetection(
      Supplier<T> createRecord,
      String fieldName,
      Object damagedValue,
      Function<T, List<Transaction.Builder>> createWrites,
      Transaction.Builder replacement)
      throws ReflectiveOperationException {
    for (boolean isDamaged : List.of(false, true)) {
      for (boolean isInInitialState : List.of(false, true)) {
        state = ClusterState.EMPTY;
        hashes = new RecordHashes(state);
        T record = createRecord.get();
        createWrites.apply(record).forEach(write -> assertThat(applyTransaction(write)).isTrue());
        if (isInInitialState) {
          hashes = new RecordHashes(state);
        }
        if (isDamaged) {
          Field field = record.getClass().getDeclaredField(fieldName);
          field.setAccessible(true);
          field.set(record, damagedValue);
        }

        assertThat(applyTransaction(replacement))
            .as("isDamaged=%s isInInitialState=%s", isDamaged, isInInitialState)
            .isEqualTo(!isDamaged);
      }
    }
  }

  /** Returns whether the records that {@code builder} replaces are intact. */
  private boolean applyTransaction(Transaction.Builder builder) {
    Transaction transaction = builder.build();
    state = TransactionApplier.applyTransaction(state, transaction, 1);
    return hashes.verifyEntry(Entry.newBuilder().addTransactions(transaction).build(), state);
  }

  private static Transaction.Builder createTransaction() {
    return Transaction.newBuilder().setRepair(true);
  }

  private static Transaction.Builder createRenewal(long sequence) {
    return createTransaction().addRenewedWorkerIds(1).setRenewalSequence(sequence);
  }

  private static JobWrite.Builder createJobWrite() {
    return JobWrite.newBuilder().setName("web");
  }
}
