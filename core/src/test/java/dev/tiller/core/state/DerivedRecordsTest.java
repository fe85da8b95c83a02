package dev.tiller.core.state;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.controller.ControllerFixture;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.scrub.Scrubber;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DerivedRecordsTest {
  private static List<Object> readDerivedRecords(ClusterState state) {
    return List.of(
        state.getJobLinks().getNames(JobLinks.Relation.WAITER, "import").size(),
        state.findJob("db").volumes().streamSlotIndexes("a").count(),
        state.findWorker("a") != null,
        state.hasShortLeaseTask(),
        state.recordChargeBytes,
        state.chargeBitsPerWorker,
        state.namespaceCharges.getOrDefault("default", NamespaceCharge.NONE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "links",
        "volumes",
        "names",
        "shortLeases",
        "charge",
        "systemCharge",
        "namespaceCharge",
        "checksum"
      })
  void fullPassRebuildsADamagedRecord(String recordName) {
    var fixture = new ControllerFixture();
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("plan", 1, 100).setType(JobType.BATCH).addDependsOn("import"));
    JobSpec.Builder spec = createSpec("db", 1, 100);
    spec.getTaskBuilder().addVolumesBuilder().setName("data").setPath("data");
    fixture.putJob(spec);
    JobState db = fixture.getJob("db");
    var damaged = new ClusterState(fixture.getState());
    switch (recordName) {
      case "links" -> damaged.jobLinks = JobLinks.EMPTY;
      case "names" -> damaged.workerIdsByName = damaged.workerIdsByName.with("a", null);
      case "shortLeases" -> damaged.shortLeaseTaskCount++;
      case "charge" -> damaged.recordChargeBytes = Long.MAX_VALUE / 2;
      case "systemCharge" -> damaged.chargeBitsPerWorker++;
      case "namespaceCharge" -> damaged.namespaceCharges = ClusterState.EMPTY.namespaceCharges;
      case "checksum" ->
          damaged =
              damaged.withJob(
                  new JobState(
                      db.name(),
                      db.record(),
                      db.versions(),
                      db.slots(),
                      db.storedSummary(),
                      db.volumes(),
                      new JobChecksum(1, 2)));
      default ->
          damaged =
              damaged.withJob(
                  new JobState(
                      db.name(),
                      db.record(),
                      db.versions(),
                      db.slots(),
                      db.storedSummary(),
                      JobState.createEmpty("").volumes(),
                      db.checksum()));
    }

    Scrubber.Report report = new Scrubber().scrubState(damaged, true);
    ClusterState rebuilt = report.rebuildDerivedRecords(damaged);

    assertThat(report.hasDerivedDamage()).isTrue();
    assertThat(readDerivedRecords(rebuilt)).isEqualTo(readDerivedRecords(fixture.getState()));
    assertThat(new Scrubber().scrubState(rebuilt, true).hasDerivedDamage()).isFalse();
    assertThat(rebuilt.findJob("db").hasIntactDefinition()).isTrue();
  }

  @Test
  void reloadedStateIsNotBlamedForDamageInThePreviousOne() {
    byte[] ciphertext = {1};
    var scrubber = new Scrubber();
    assertThat(scrubber.scrubState(createStateWithSecret(ciphertext), false).digestMismatch())
        .isFalse();

    ciphertext[0] = 2;

    assertThat(scrubber.scrubState(createStateWithSecret(new byte[] {1}), false).digestMismatch())
        .isFalse();
  }

  private static ClusterState createStateWithSecret(byte[] ciphertext) {
    Transaction.Builder transaction = Transaction.newBuilder();
    transaction
        .addPutSecretsBuilder()
        .setName("key")
        .setCiphertext(UnsafeByteOperations.unsafeWrap(ciphertext));
    return TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction.build(), 1);
  }
}
