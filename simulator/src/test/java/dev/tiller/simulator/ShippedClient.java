package dev.tiller.simulator;

import dev.tiller.client.ClientStatistics;
import dev.tiller.client.EmbeddedDispatcher;
import dev.tiller.client.EmbeddedDispatcher.Responder;
import dev.tiller.client.model.Problem;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.simulator.Clients.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The production client's retries, hedges, window and ordering, on the simulated clock and network.
 * Commands replace the HTTP requests. It checks that each job's changes are decided in order.
 */
final class ShippedClient {
  /** No write of a run times out. */
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** One call of the client, under all the idempotency keys that the client gives it. */
  static final class Submission {
    private final Command command;
    private final String jobName;
    private final int id;
    final long startNanos;

    /** When the call ended, or -1. */
    long endNanos = -1;

    private Submission(Command command, String jobName, int id, long startNanos) {
      this.command = command;
      this.jobName = jobName;
      this.id = id;
      this.startNanos = startNanos;
    }
  }

  final int serverCount;
  private final Cluster cluster;
  private final EventQueue events;
  private final EmbeddedDispatcher dispatcher;
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<String, Write> writesByKey = new HashMap<>();
  private final Map<String, Integer> lastDecidedIdsByJob = new HashMap<>();
  private boolean isTickScheduled;

  ShippedClient(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.serverCount = cluster.servers.size();
    this.dispatcher =
        new EmbeddedDispatcher(
            IntStream.range(0, serverCount).mapToObj(Route::new).toList(),
            TIMEOUT,
            events::getNowNanos,
            events.random.split());
  }

  /** Sends {@code write} under its own key, unordered unless it names a predecessor. */
  void submitWrite(Write write) {
    writesByKey.put(Integer.toString(submissions.size()), write);
    startCall(write.command, null);
  }

  /** Sends {@code command} so that it is decided after the earlier ones with {@code jobName}. */
  Submission submitOrdered(String jobName, Command.Builder command) {
    return startCall(command.build(), jobName);
  }

  int getActiveCallCount() {
    return dispatcher.getActiveCallCount();
  }

  boolean hasActiveCallOlderThan(long nanos) {
    return submissions.stream()
        .anyMatch(call -> call.endNanos < 0 && events.getNowNanos() - call.startNanos > nanos);
  }

  ClientStatistics getStatistics() {
    return dispatcher.getStatistics();
  }

  private Submission startCall(Command command, String jobName) {
    var submission = new Submission(command, jobName, submissions.size(), events.getNowNanos());
    submissions.add(submission);
    var _ =
        dispatcher
            .startWrite(submission.id, Integer.toString(submission.id), jobName)
            .whenComplete((_, _) -> submission.endNanos = events.getNowNanos());
    scheduleTick();
    return submission;
  }

  private void scheduleTick() {
    if (!isTickScheduled && dispatcher.getActiveCallCount() > 0) {
      isTickScheduled = true;
      events.scheduleAction(
          dispatcher.getTickNanos(),
          () -> {
            isTickScheduled = false;
            dispatcher.handleTimers();
            scheduleTick();
          });
    }
  }

  private Write createOrderedWrite(Submission submission, String predecessorKey) {
    Write write =
        cluster.clients.createWriteAfter(
            writesByKey.get(predecessorKey), submission.command.toBuilder());
    write.onDecision = result -> checkOrder(submission, result);
    return write;
  }

  private void checkOrder(Submission submission, CommandResult result) {
    if (result.getCode() == Code.PREDECESSOR_UNKNOWN || cluster.clients.hasLostWrites()) {
      return;
    }
    Integer lastId = lastDecidedIdsByJob.put(submission.jobName, submission.id);
    if (lastId != null && lastId >= submission.id) {
      throw new Violation(
          "the client's change id=%d of job=%s was decided after id=%d",
          submission.id, submission.jobName, lastId);
    }
  }

  /** Returns the API's response to {@code result}, or null for a success. */
  private static Problem describeProblem(CommandResult result) {
    try {
      ProblemException.requireSuccess(result);
      return null;
    } catch (ProblemException refusal) {
      return ProblemException.describeFailure(refusal);
    }
  }

  /** One address of the client. Like a DNS name, it follows the changes of the membership. */
  private final class Route implements EmbeddedDispatcher.Connection {
    private final int index;
    private ClientSocket socket;

    Route(int index) {
      this.index = index;
    }

    @Override
    public void sendWrite(int writeId, String key, String predecessorKey, Responder responder) {
      Write write =
          writesByKey.computeIfAbsent(
              key, _ -> createOrderedWrite(submissions.get(writeId), predecessorKey));
      ClientSocket current = getSocket();
      current.sendRequest(
          responder,
          _ ->
              cluster.clients.sendWrite(
                  write,
                  current.server,
                  result -> {
                    if (events.drawPercent(cluster.clients.responseLossPercent)) {
                      current.resetStream(responder);
                    } else {
                      current.sendReply(
                          responder,
                          describeProblem(result),
                          () -> cluster.clients.recordResult(write, result));
                    }
                  }));
    }

    @Override
    public void sendProbe(Responder responder) {
      ClientSocket current = getSocket();
      current.sendRequest(
          responder,
          process ->
              process.ioThread.execute(() -> {
                String reason = process.node.getStatus().unavailableReason();
                current.sendReply(
                    responder,
                    reason.isEmpty()
                        ? null
                        : ProblemException.describeFailure(new ProblemException(503, reason)),
                    () -> {});
              }));
    }

    @Override
    public void closeConnection() {
      socket.closeConnection();
    }

    private ClientSocket getSocket() {
      Server server = cluster.servers.get(index % cluster.servers.size());
      if (socket != null && !socket.server.equals(server)) {
        socket.closeConnection();
      }
      if (socket == null || socket.isClosed()) {
        socket = new ClientSocket(cluster, server);
      }
      return socket;
    }
  }
}
