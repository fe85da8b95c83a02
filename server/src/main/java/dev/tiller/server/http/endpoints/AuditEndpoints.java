package dev.tiller.server.http.endpoints;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.core.model.Token.Role.READ;

import dev.tiller.client.Api;
import dev.tiller.client.model.AuditEntry;
import dev.tiller.client.model.AuditPage;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.AuditLog;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.NamespaceScope;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The route of the audit log. A page token is the number of the oldest record that was visited. */
public final class AuditEndpoints {
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only changes of jobs with this name.");
  private static final Parameter<String> TOKEN =
      new Parameter<>("token", String.class, "Only changes by the token with this name.");
  private static final Parameter<Instant> SINCE =
      new Parameter<>("since", Instant.class, "Only changes at or after this time.");
  private static final Parameter<Instant> UNTIL =
      new Parameter<>("until", Instant.class, "Only changes before this time.");

  /** About 150,000 records. */
  private static final int MAX_CHUNKS_PER_PAGE = 512;

  private AuditEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET", "/v1/audit", READ, "listAuditEntries", "List users' changes, newest first")
            .withParameters(JOB, TOKEN, SINCE, UNTIL, Paging.LIMIT, Paging.PAGE_TOKEN)
            .buildJson(AuditPage.class, AuditEndpoints::listEntries));
  }

  private static CompletableFuture<AuditPage> listEntries(Exchange exchange) {
    var search = new Search(exchange);
    return exchange.scanState(state -> search.readPage(state));
  }

  private static final class Search {
    private final NamespaceScope scope;
    private final @Nullable String job;
    private final @Nullable String token;
    private final long sinceMillis;
    private final long untilMillis;
    private final int limit;
    private final List<AuditEntry> entries = new ArrayList<>();
    // Every record from this number on has been visited.
    private long visitedNumber;

    Search(Exchange exchange) {
      scope = exchange.getScope();
      job = exchange.findParameter(JOB);
      token = exchange.findParameter(TOKEN);
      sinceMillis = exchange.getParameter(SINCE, Instant.EPOCH).toEpochMilli();
      untilMillis =
          exchange.getParameter(UNTIL, Instant.ofEpochMilli(Long.MAX_VALUE)).toEpochMilli();
      limit = Paging.parseLimit(exchange, Api.MAX_BUFFERED_PAGE_SIZE);
      visitedNumber = Objects.requireNonNullElse(Paging.findLastNumber(exchange), Long.MAX_VALUE);
    }

    AuditPage readPage(ClusterState state) {
      AuditLog log = state.getAuditLog();
      visitRecords(state, log.getFirstOpenNumber(), log.openRecords().toList());
      int chunkCount = 0;
      for (long index = log.chunks().size() - 1;
          index >= 0 && entries.size() < limit && chunkCount < MAX_CHUNKS_PER_PAGE;
          index--) {
        AuditChunk chunk = log.chunks().nth(index);
        if (chunk.getLastRecordedAtMs() < sinceMillis) {
          visitedNumber = Math.min(visitedNumber, chunk.getFirstNumber());
        } else if (chunk.getFirstNumber() < visitedNumber) {
          visitRecords(
              state, chunk.getFirstNumber(), AuditLog.decompressChunk(chunk).getRecordsList());
          chunkCount++;
        }
      }
      long oldestNumber = log.chunks().size() == 0 ? 0 : log.chunks().first().getFirstNumber();
      boolean complete = visitedNumber <= oldestNumber;
      return new AuditPage(entries, complete ? null : Long.toString(visitedNumber));
    }

    private void visitRecords(ClusterState state, long firstNumber, List<AuditRecord> records) {
      visitedNumber = Math.min(visitedNumber, firstNumber + records.size());
      while (visitedNumber > firstNumber && entries.size() < limit) {
        AuditRecord record = records.get((int) (--visitedNumber - firstNumber));
        if (matchesRecord(state, record)) {
          entries.add(renderRecord(record));
        }
      }
    }

    private boolean matchesRecord(ClusterState state, AuditRecord record) {
      boolean visible =
          record.getNamespace().isEmpty()
              ? job == null && scope.isAdmin() && scope.isCovered(Namespaces.ALL)
              : scope.isCovered(record.getNamespace())
                  && scope.isHistoryPermitted(
                      state,
                      record.getNamespace(),
                      namespace -> namespace.getCreationId() == record.getNamespaceCreationId());
      // An evicted record has no action.
      return visible
          && !record.getAction().isEmpty()
          && (job == null
              || (record.getSubject().equals(job) && !record.getAction().endsWith("_secret")))
          && (token == null || record.getTokenName().equals(token))
          && record.getRecordedAtMs() >= sinceMillis
          && record.getRecordedAtMs() < untilMillis;
    }
  }

  private static AuditEntry renderRecord(AuditRecord record) {
    return new AuditEntry(
        Instant.ofEpochMilli(record.getRecordedAtMs()),
        record.getTokenName(),
        record.getAction(),
        emptyToNull(record.getNamespace()),
        emptyToNull(record.getSubject()),
        record.getJobVersion() == 0 ? null : record.getJobVersion(),
        emptyToNull(record.getDetail()));
  }
}
