package dev.tiller.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class EntryEncoderTest {
  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private ClusterState applied = ClusterState.EMPTY;
  private final EntryEncoder encoder =
      new EntryEncoder(
          tasks::add, bytes -> applied = EntryApplier.applyEntry(applied, bytes).state());

  private void proposeEntry(int byteCount) {
    encoder.encodeProposal(new Proposal(proposed.sealDraft(), proposed.getState(), 0, byteCount));
  }

  @Test
  void smallEntryIsEncodedAtOnceUnlessALargeOneIsBeforeIt() {
    proposeEntry(EntryEncoder.MIN_OFFLOADED_BYTES - 1);
    proposeEntry(EntryEncoder.MIN_OFFLOADED_BYTES);
    proposeEntry(0);
    assertThat(applied.getSequence()).isEqualTo(1);

    tasks.remove().run();
    proposeEntry(0);
    assertThat(applied.getSequence()).isEqualTo(2);

    tasks.forEach(Runnable::run);
    proposeEntry(0);
    assertThat(applied.getSequence()).isEqualTo(5);
  }
}
