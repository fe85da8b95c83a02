package dev.tiller.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryDecoderTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final EntryDecoder decoder = new EntryDecoder(tasks::add);

  @Test
  void returnsOnlyTheEntryOfTheRequestedIndex() {
    List.of(1, 2, 4).forEach(this::submitEntry);
    tasks.forEach(Runnable::run);

    assertThat(decoder.takeEntry(2).entry().getSequence()).isEqualTo(20);
    assertThat(decoder.takeEntry(3)).isNull();
    assertThat(decoder.takeEntry(4).summary().sequence()).isEqualTo(40);
  }

  @Test
  void skipsAnEntryThatWasRequestedBeforeItsTaskRan() {
    List.of(1, 2).forEach(this::submitEntry);
    assertThat(decoder.takeEntry(1)).isNull();
    tasks.forEach(Runnable::run);

    assertThat(decoder.takeEntry(1)).isNull();
    assertThat(decoder.takeEntry(2)).isNotNull();
  }

  @Test
  void undecodableEntryDoesNotAffectTheNext() {
    decoder.submitEntry(1, ByteString.copyFrom(new byte[] {-1}));
    submitEntry(2);
    tasks.forEach(Runnable::run);

    assertThat(decoder.takeEntry(1)).isNull();
    assertThat(decoder.takeEntry(2)).isNotNull();
  }

  private void submitEntry(int index) {
    decoder.submitEntry(index, Entry.newBuilder().setSequence(10L * index).build().toByteString());
  }
}
