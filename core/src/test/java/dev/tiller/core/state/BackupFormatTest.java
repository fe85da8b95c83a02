package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupFormatTest {
  /** N17: an earlier release must refuse to restore a backup whose records it does not know. */
  @ParameterizedTest
  @CsvSource({"3, 4", "4, 5", "5, 7"})
  void backupHasTheFormatOfItsFeatureLevel(int featureLevel, int formatVersion) throws IOException {
    Transaction transaction =
        Transaction.newBuilder()
            .setClusterInfo(ClusterInfo.newBuilder().setFeatureLevel(featureLevel))
            .build();
    ByteString.Output backup = ByteString.newOutput();

    new Snapshot(TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction, 1), 1)
        .writeTo(backup);

    // The header follows the magic number.
    var input = backup.toByteString().substring(Long.BYTES).newInput();
    assertThat(SnapshotHeader.parseDelimitedFrom(input).getFormatVersion())
        .isEqualTo(formatVersion);
  }
}
