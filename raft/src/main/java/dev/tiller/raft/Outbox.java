package dev.tiller.raft;

import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.RaftMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Collects actions, and withholds each message until the hard state that it reflects is durable.
 */
final class Outbox {
  private static final int MAX_HELD_MESSAGES = 1_024;

  private record HeldMessage(long requiredSequence, RaftMessage message) {}

  private final Deque<HeldMessage> heldMessages = new ArrayDeque<>();
  private List<Action> actions = new ArrayList<>();
  private long lastSequence;
  private long hardStateSequence;
  private long completedSequence;

  void addAction(Action action) {
    actions.add(action);
  }

  /** Adds the write that {@code createWrite} builds from its sequence, and returns the sequence. */
  long addWrite(LongFunction<Action.Write> createWrite) {
    actions.add(createWrite.apply(++lastSequence));
    return lastSequence;
  }

  void saveHardState(HardState hardState) {
    hardStateSequence = addWrite(sequence -> new Action.SaveHardState(sequence, hardState));
  }

  boolean isHardStateDurable() {
    return completedSequence >= hardStateSequence;
  }

  void sendMessage(RaftMessage message) {
    if (isHardStateDurable()) {
      actions.add(new Action.Send(message));
    } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
      heldMessages.add(new HeldMessage(hardStateSequence, message));
    }
  }

  void completeWrites(long sequence) {
    completedSequence = Math.max(completedSequence, sequence);
    while (!heldMessages.isEmpty() && heldMessages.peek().requiredSequence() <= sequence) {
      actions.add(new Action.Send(heldMessages.remove().message()));
    }
  }

  List<Action> takeActions() {
    if (actions.isEmpty()) {
      return List.of();
    }
    List<Action> taken = actions;
    actions = new ArrayList<>();
    return taken;
  }
}
