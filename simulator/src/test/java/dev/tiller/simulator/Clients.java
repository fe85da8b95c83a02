package dev.tiller.simulator;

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
import java.util.function.Consumer;

/** Sends writes and reads, and checks each answer against the committed log (P1, P2). */
final class Clients {
  /** A command and its idempotency key, over all attempts. */
  static final class Write {
    final Command command;

    /** The first definite answer. */
    CommandResult result;

    /** Gets the result when the log has it. */
    Consumer<CommandResult> onDecision = _ -> {};

    private CommandResult committedResult;
    private long committedSequence;
    private int attemptCount;
    private int refusalCount;

    private Write(Command command) {
      this.command = command;
    }

    /** Returns whether every attempt so far was refused, which also holds before the first. */
    boolean isRefused() {
      return refusalCount == attemptCount;
    }
  }

  /** The share of answers that never reach the client. */
  int responseLossPercent;

  private final Cluster cluster;
  private final EventQueue events;
  private final LatenessChecker lateness;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Code, Integer> answerCounts = new EnumMap<>(Code.class);
  private final List<ShippedClient> shippedClients = new ArrayList<>();
  private long observedSequence;
  private boolean hasLostWrites;

  Clients(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.lateness = new LatenessChecker(events);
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

  /** Sends {@code command} through the shipped client, until it has a definite answer. */
  Write submitCommand(Command.Builder command) {
    return submitAfter(null, command);
  }

  /**
   * Like {@link #submitCommand}, for a command that names {@code predecessor} unless it is null.
   */
  Write submitAfter(Write predecessor, Command.Builder command) {
    Write write = createWriteAfter(predecessor, command);
    getShippedClient().submitWrite(write);
    return write;
  }

  /** Returns a client that has an address for each current server. */
  ShippedClient getShippedClient() {
    if (shippedClients.isEmpty()
        || shippedClients.getLast().serverCount != cluster.servers.size()) {
      shippedClients.add(new ShippedClient(cluster));
    }
    return shippedClients.getLast();
  }

  /** Makes one attempt, from the server's own host. */
  void sendWrite(Write write, Server server) {
    sendWrite(
        write,
        server,
        result -> {
          if (!events.drawPercent(responseLossPercent)) {
            recordResult(write, result);
          }
        });
  }

  /** Passes one attempt to {@code server}, and its checked answer to {@code onAnswer}. */
  void sendWrite(Write write, Server server, Consumer<CommandResult> onAnswer) {
    write.attemptCount++;
    if (!server.isUp()) {
      write.refusalCount++;
      return;
    }
    events.traceLine(() ->
        "client sends to %s: %s".formatted(server, CommittedLog.formatMessage(write.command)));
    ServerProcess process = server.getProcess();
    LatenessChecker.Attempt attempt =
        lateness.recordAttempt(write.command.getIdempotencyKey().getHigh());
    process.ioThread.execute(() -> {
      process.ioThread.chargeWork(cluster.costs.requestNanos());
      attempt.recordAcceptance();
      var _ =
          process
              .node
              .submitCommand(write.command)
              .thenAccept(result -> {
                attempt.recordAnswer(server);
                events.scheduleAction(
                    0,
                    () -> {
                      checkAnswer(write, result);
                      onAnswer.accept(result);
                    });
              });
    });
  }

  private void checkAnswer(Write write, CommandResult result) {
    long key = write.command.getIdempotencyKey().getHigh();
    events.traceLine(
        () -> "key %d is answered: %s".formatted(key, CommittedLog.formatMessage(result)));
    answerCounts.merge(result.getCode(), 1, Integer::sum);
    if (result.getCode() == Code.UNAVAILABLE || result.getCode() == Code.OVERLOADED) {
      write.refusalCount++;
    } else if (isDefinite(result) && !result.equals(write.committedResult)) {
      throw new Violation(
          "P1: key=%d was answered with {%s}, and the log has {%s}",
          key, result, write.committedResult);
    }
  }

  /** {@code result} has reached the client. */
  void recordResult(Write write, CommandResult result) {
    if (isDefinite(result)) {
      write.result = result;
      observedSequence = Math.max(observedSequence, write.committedSequence);
    }
  }

  private static boolean isDefinite(CommandResult result) {
    return switch (result.getCode()) {
      case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> false;
      default -> true;
    };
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
        if (write.committedResult != null || write.isRefused()) {
          throw new Violation(
              "P1: key=%d was decided twice, or after its refusal", record.getKey().getHigh());
        }
        checkOrder(write, record.getResult());
        lateness.checkDecision(record.getKey().getHigh());
        write.onDecision.accept(record.getResult());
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
    hasLostWrites = true;
    lateness.forgetDecisions();
    for (Write write : writes) {
      if (write.committedSequence > sequence) {
        lateness.forgetAnswers(write.command.getIdempotencyKey().getHigh());
        write.committedResult = null;
        write.committedSequence = 0;
      }
    }
  }

  boolean hasLostWrites() {
    return hasLostWrites;
  }

  boolean hasRetryOlderThan(long nanos) {
    return shippedClients.stream().anyMatch(client -> client.hasActiveCallOlderThan(nanos));
  }

  int getRetryingCount() {
    return shippedClients.stream().mapToInt(ShippedClient::getActiveCallCount).sum();
  }

  int getAnswerCount(Code code) {
    return answerCounts.getOrDefault(code, 0);
  }
}
