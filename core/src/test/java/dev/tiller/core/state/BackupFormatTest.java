package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.snapshot.MessageBuffer;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupFormatTest {
  /** N17: an earlier release must refuse to restore a backup whose records it does not know. */
  @ParameterizedTest
  @CsvSource({"3, 4", "4, 5"})
  void backupHasTheFormatOfItsFeatureLevel(int featureLevel, int formatVersion) throws IOException {
    Transaction transaction =
        Transaction.newBuilder()
            .setClusterInfo(ClusterInfo.newBuilder().setFeatureLevel(featureLevel))
            .build();
    ByteString.Output backup = ByteString.newOutput();

    new Snapshot(TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction, 1), 1)
        .writeTo(backup);

    var buffer = new MessageBuffer();
    buffer.addBytes(backup.toByteString());
    assertThat(SnapshotHeader.parseFrom(buffer.takeMessages().getFirst()).getFormatVersion())
        .isEqualTo(formatVersion);
  }
}
