package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.client.model.ExecResponse;
import dev.tiller.client.model.Problem;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.AuditedWrite;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.network.TaskLogSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The route that runs commands in tasks. The worker holds the session, so each of its requests may
 * go to another server.
 */
public final class ExecEndpoints {
  private static final int MAX_INPUT_BYTES = 128 << 10;
  private static final int MAX_ARGUMENT_COUNT = 1024;
  private static final int MAX_TERMINAL_SIZE = 65_535;

  private final TaskEndpoints tasks;

  public ExecEndpoints(TaskEndpoints tasks) {
    this.tasks = tasks;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "POST",
                "/v1/tasks/{id}/exec",
                DEPLOY,
                "execInTask",
                "Start or continue a command in a task")
            .withPermission(Token.Permission.EXEC)
            .withBody(ExecRequest.class)
            .buildJson(ExecResponse.class, this::execInTask));
  }

  private CompletableFuture<ExecResponse> execInTask(Exchange exchange) {
    ExecInput input = parseInput(exchange);
    return tasks
        .locateTask(exchange)
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(describeMissingTask(exchange, failure)))
        .thenCompose(task -> checkTerminalSupport(exchange, task, input))
        .thenCompose(task -> recordStart(exchange, task, input).thenApply(_ -> task))
        .thenCompose(task -> {
          if (input.getCommandCount() > 0) {
            exchange.checkClientIsWaiting();
          }
          return tasks.askWorker(exchange, task, LogRequest.newBuilder().setExec(input));
        })
        .thenApply(reply -> renderOutput(input, reply));
  }

  /** An older worker would run the command without a terminal. */
  private static CompletableFuture<TaskInfo> checkTerminalSupport(
      Exchange exchange, TaskInfo task, ExecInput input) {
    if (!input.hasTerminal() || input.getCommandCount() == 0) {
      return CompletableFuture.completedFuture(task);
    }
    return exchange.readState(state -> {
      WorkerState worker = state.findWorker(task.worker());
      if (worker != null
          && worker.findAttribute(Capabilities.ATTRIBUTE_PREFIX + Capabilities.TERMINAL) == null) {
        throw new ProblemException(
            409,
            "worker %s has no terminals: it is simulated, or its supervisor is older than 0.4.0"
                .formatted(task.worker()));
      }
      return task;
    });
  }

  /** An earlier start with the same key may have run its command before the task ended. */
  private static Throwable describeMissingTask(Exchange exchange, Throwable failure) {
    if (!new AuditedWrite(exchange).hasEarlierAuditRecord()) {
      return failure;
    }
    Problem problem = ProblemException.describeFailure(failure);
    return new ProblemException(problem.status(), problem.detail(), /* outcomeUnknown= */ true);
  }

  private static ExecInput parseInput(Exchange exchange) {
    ExecRequest request = exchange.parseBody(ExecRequest.class);
    List<String> command =
        Fields.parseList(
            "command",
            request.command(),
            MAX_ARGUMENT_COUNT,
            (field, argument) -> Fields.parseText(field, argument, MAX_INPUT_BYTES));
    boolean start = request.session() == null;
    if (start == command.isEmpty()) {
      throw new InvalidFieldException("command", "exactly one of command and session is required");
    }
    boolean kill = requireNonNullElse(request.kill(), false);
    ExecInput.Builder builder = ExecInput.newBuilder();
    if (request.terminal() != null) {
      builder
          .getTerminalBuilder()
          .setRows(
              Fields.requireRange("terminal.rows", request.terminal().rows(), 1, MAX_TERMINAL_SIZE))
          .setColumns(
              Fields.requireRange(
                  "terminal.columns", request.terminal().columns(), 1, MAX_TERMINAL_SIZE));
    }
    ExecInput input =
        builder
            .setSessionId(
                start
                    ? exchange.getSubmitter().createRequestId()
                    : Fields.parseName("session", request.session()))
            .addAllCommand(command)
            .setStdinOffset(requireNonNullElse(request.stdinOffset(), 0L))
            .setStdin(
                request.stdin() == null ? ByteString.EMPTY : ByteString.copyFrom(request.stdin()))
            .setCloseStdin(
                start
                    ? !requireNonNullElse(request.keepStdinOpen(), false)
                    : requireNonNullElse(request.closeStdin(), false))
            .setReadOutput(
                request.stdinOffset() == null && !kill && (start || !builder.hasTerminal()))
            .setStdoutOffset(requireNonNullElse(request.stdoutOffset(), 0L))
            .setStderrOffset(requireNonNullElse(request.stderrOffset(), 0L))
            .setKill(kill)
            .build();
    if (input.getSerializedSize() > MAX_INPUT_BYTES) {
      throw new InvalidFieldException(
          "", "command and stdin must not exceed %d bytes".formatted(MAX_INPUT_BYTES));
    }
    return input;
  }

  /** The arguments are not recorded, because a read token sees the audit log. */
  private static CompletableFuture<?> recordStart(
      Exchange exchange, TaskInfo task, ExecInput input) {
    return input.getCommandCount() == 0
        ? CompletableFuture.completedFuture(true)
        : new AuditedWrite(exchange)
            .recordAudit(
                AuditRecord.newBuilder()
                    .setAction("exec_task")
                    .setNamespace(task.namespace())
                    .setSubject(task.job())
                    .setDetail("task=%d program=%s".formatted(task.id(), input.getCommand(0))));
  }

  private static ExecResponse renderOutput(ExecInput input, LogChunk reply) {
    if (!reply.getError().isEmpty()) {
      throw new ProblemException(502, reply.getError(), TaskLogSource.isTimeout(reply));
    } else if (!reply.hasExec()) {
      throw new ProblemException(502, "the task's worker is simulated, and cannot run commands");
    }
    ExecOutput output = reply.getExec();
    return new ExecResponse(
        input.getSessionId(),
        output.getStdout().toByteArray(),
        output.getStderr().toByteArray(),
        output.getStdinOffset(),
        output.hasExitCode() ? output.getExitCode() : null);
  }
}
