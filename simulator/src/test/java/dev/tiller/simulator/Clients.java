package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends writes and reads, and checks each answer against the committed log (P1, P2). */
final class Clients {
  /** A command and its idempotency key, over all attempts. */
  static final class Write {
    final Command command;

    /** The first definite answer. */
    CommandResult result;

    private CommandResult committedResult;
    private long committedSequence;
    private int attemptCount;
    private int refusalCount;

    private Write(Command command) {
      this.command = command;
    }
  }

  /** The share of answers that never reach the client. */
  int responseLossPercent;

  private final Cluster cluster;
  private final EventQueue events;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Code, Integer> answerCounts = new EnumMap<>(Code.class);
  private long observedSequence;
  private int retryingCount;

  Clients(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
  }

  Write createWrite(Command.Builder command) {
    command.setIdempotencyKey(
        IdempotencyKey.newBuilder().setHigh(writes.size() + 1).setLow(events.random.nextLong()));
    writes.add(new Write(command.build()));
    return writes.getLast();
  }

  Write createWriteAfter(Write predecessor, Command.Builder command) {
    return createWrite(
        predecessor == null
            ? command
            : command.setPredecessorKey(predecessor.command.getIdempotencyKey()));
  }

  /** Sends {@code command} to random servers until one gives a definite answer. */
  Write submitCommand(Command.Builder command) {
    return submitAfter(null, command);
  }

  /**
   * Like {@link #submitCommand}, for a command that names {@code predecessor} unless it is null.
   */
  Write submitAfter(Write predecessor, Command.Builder command) {
    Write write = createWriteAfter(predecessor, command);
    retryingCount++;
    retryUntilAnswered(write);
    return write;
  }

  private void retryUntilAnswered(Write write) {
    if (write.result != null) {
      retryingCount--;
      return;
    }
    sendWrite(write, events.drawElement(cluster.servers));
    long timeoutNanos =
        Math.min(write.attemptCount, 10) * events.random.nextLong(MILLISECOND, 100 * MILLISECOND);
    events.scheduleAction(timeoutNanos + MILLISECOND, () -> retryUntilAnswered(write));
  }

  /** Makes one attempt. */
  void sendWrite(Write write, Server server) {
    write.attemptCount++;
    if (!server.isUp()) {
      write.refusalCount++;
      return;
    }
    events.traceLine(() ->
        "client sends to %s: %s".formatted(server, CommittedLog.formatMessage(write.command)));
    ServerProcess process = server.getProcess();
    process.ioThread.execute(() -> {
      var _ =
          process
              .node
              .submitCommand(write.command)
              .thenAccept(result -> events.scheduleAction(0, () -> checkAnswer(write, result)));
    });
  }

  private void checkAnswer(Write write, CommandResult result) {
    long key = write.command.getIdempotencyKey().getHigh();
    events.traceLine(
        () -> "key %d is answered: %s".formatted(key, CommittedLog.formatMessage(result)));
    answerCounts.merge(result.getCode(), 1, Integer::sum);
    if (result.getCode() == Code.UNAVAILABLE || result.getCode() == Code.OVERLOADED) {
      write.refusalCount++;
    } else if (result.getCode() != Code.OUTCOME_UNKNOWN) {
      if (!result.equals(write.committedResult)) {
        throw new Violation(
            "P1: key=%d was answered with {%s}, and the log has {%s}",
            key, result, write.committedResult);
      }
      if (!events.drawPercent(responseLossPercent)) {
        write.result = result;
        observedSequence = Math.max(observedSequence, write.committedSequence);
      }
    }
  }

  /** Returns a future that fails if the read is refused, and never completes if it is lost. */
  CompletableFuture<ClusterState> readState(Server server) {
    var answer = new CompletableFuture<ClusterState>();
    long requiredSequence = observedSequence;
    ServerProcess process = server.getProcess();
    process.ioThread.execute(() -> {
      var _ =
          process
              .node
              .readState()
              .whenComplete((state, failure) ->
                  events.scheduleAction(
                      0,
                      () -> {
                        if (state == null) {
                          answer.completeExceptionally(failure);
                        } else {
                          checkRead(server, state, requiredSequence);
                          answer.complete(state);
                        }
                      }));
    });
    return answer;
  }

  private void checkRead(Server server, ClusterState state, long requiredSequence) {
    if (state.getSequence() < requiredSequence) {
      throw new Violation(
          "P2: %s returned sequence=%d, and a client had seen sequence=%d before the read",
          server, state.getSequence(), requiredSequence);
    }
    if (!cluster.committedLog.hasReached(state)) {
      throw new Violation(
          "P2: %s returned a state at sequence=%d that the log never had",
          server, state.getSequence());
    }
    observedSequence = Math.max(observedSequence, state.getSequence());
  }

  /** Returns null for a key that a server generated. */
  Write findWrite(IdempotencyKey key) {
    return key.getHigh() >= 1 && key.getHigh() <= writes.size()
        ? writes.get((int) key.getHigh() - 1)
        : null;
  }

  void recordEntry(Entry entry) {
    for (Transaction transaction : entry.getTransactionsList()) {
      for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
        Write write = findWrite(record.getKey());
        if (write == null) {
          continue;
        }
        if (write.committedResult != null || write.refusalCount == write.attemptCount) {
          throw new Violation(
              "P1: key=%d was decided twice, or after its refusal", record.getKey().getHigh());
        }
        checkOrder(write, record.getResult());
        write.committedResult = record.getResult();
        write.committedSequence = entry.getSequence();
      }
    }
  }

  /** A write is decided only after every write of its chain of predecessors. */
  private void checkOrder(Write write, CommandResult result) {
    Write predecessor = findWrite(write.command.getPredecessorKey());
    boolean ordered =
        predecessor == null
            || (predecessor.committedResult != null
                && predecessor.committedResult.getCode() != Code.PREDECESSOR_UNKNOWN);
    if (ordered == (result.getCode() == Code.PREDECESSOR_UNKNOWN)) {
      throw new Violation(
          "key=%d has the result {%s}, and its predecessor {%s}",
          write.command.getIdempotencyKey().getHigh(),
          result,
          predecessor == null ? null : predecessor.committedResult);
    }
  }

  /** A forced recovery or a restore has lost the writes after {@code sequence}. */
  void forgetWritesAfter(long sequence) {
    observedSequence = Math.min(observedSequence, sequence);
    for (Write write : writes) {
      if (write.committedSequence > sequence) {
        write.committedResult = null;
        write.committedSequence = 0;
      }
    }
  }

  int getRetryingCount() {
    return retryingCount;
  }

  int getAnswerCount(Code code) {
    return answerCounts.getOrDefault(code, 0);
  }
}
