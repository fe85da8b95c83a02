package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@link AuditLog} with two lists, at sizes that give its trees several levels. */
class AuditLogPersistenceTest {
  private record Version(AuditLog log, List<AuditChunk> chunks, List<AuditRecord> records) {}

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 1500})
  void noWriteChangesAnEarlierVersion(int chunkCount) {
    var random = new SplittableRandom(chunkCount);
    List<Version> versions = new ArrayList<>();
    Version version = new Version(AuditLog.EMPTY, List.of(), List.of());
    for (int step = 0; step < chunkCount + 3000; step++) {
      // A leader rolls decisions back, and a parallel run applies entries again.
      var _ = applyRandomWrite(version, chunkCount, random);
      version = applyRandomWrite(version, chunkCount, random);
      if (step % 20 == 0) {
        versions.add(version);
      }
    }

    versions.forEach(AuditLogPersistenceTest::assertMatchesModel);
  }

  private static Version applyRandomWrite(Version old, int chunkCount, SplittableRandom random) {
    List<AuditChunk> chunks = new ArrayList<>(old.chunks());
    List<AuditRecord> records = new ArrayList<>(old.records());
    AuditWrite.Builder write = AuditWrite.newBuilder();
    int choice = random.nextInt(5);
    if (chunks.size() < chunkCount) {
      chunks.add(createChunk(old.log().getFirstOpenNumber(), random));
      records.clear();
      write.setSealedChunk(chunks.getLast());
    } else if (choice == 0) {
      chunks.removeFirst();
      write.setDropOldestChunk(true);
    } else if (choice == 1) {
      AuditChunk removed = chunks.remove(random.nextInt(chunks.size() - 1));
      write.setRewrittenChunk(removed.toBuilder().clearData());
    } else if (choice == 2) {
      for (int count = random.nextInt(1200); count > 0; count--) {
        write.addRecords(AuditRecord.newBuilder().setRecordedAtMs(random.nextLong()));
      }
      records.addAll(write.getRecordsList());
    } else {
      int index = random.nextInt(chunks.size());
      chunks.set(index, createChunk(chunks.get(index).getFirstNumber(), random));
      write.setRewrittenChunk(chunks.get(index));
    }
    return new Version(old.log().applyWrite(write.build()), chunks, records);
  }

  private static AuditChunk createChunk(long firstNumber, SplittableRandom random) {
    return AuditChunk.newBuilder()
        .setFirstNumber(firstNumber)
        .setRecordCount(10)
        .setOwner("owner-" + random.nextInt(2))
        .setData(ByteString.copyFromUtf8(Long.toString(random.nextLong())))
        .build();
  }

  private static void assertMatchesModel(Version version) {
    AuditLog log = version.log();
    assertThat(ImmutableList.copyOf(log.chunks())).isEqualTo(version.chunks());
    assertThat(ImmutableList.copyOf(log.openRecords())).isEqualTo(version.records());
    assertThat(log.getDigest()).isEqualTo(log.computeDigest());
    for (AuditLog.Ownership ownership : log.ownerships().getValues()) {
      List<AuditChunk> owned =
          version.chunks().stream()
              .filter(chunk -> chunk.getOwner().equals(ownership.owner()))
              .toList();
      assertThat(ImmutableList.copyOf(ownership.firstNumbers()))
          .isEqualTo(owned.stream().map(AuditChunk::getFirstNumber).toList());
      assertThat(ownership.byteCount())
          .isEqualTo(owned.stream().mapToLong(chunk -> chunk.getData().size()).sum());
    }
  }
}
