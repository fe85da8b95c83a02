package dev.tiller.server.http.endpoints;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static dev.tiller.core.model.Token.Role.READ;

import dev.tiller.client.Api;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Event;
import dev.tiller.client.model.EventPage;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.NamespaceScope;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.EventViews;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.replica.ChangeLog;
import dev.tiller.server.replica.EncodedEntry;
import dev.tiller.server.replica.RemovedWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The event stream, as long polling. Each poll is a new request, so it is authenticated again and
 * may go to another server. A cursor is "SEQUENCE-INDEX" of an event, or "SEQUENCE" of a whole
 * entry.
 */
public final class EventEndpoints {
  private static final Parameter<String> AFTER =
      new Parameter<>(
          "after",
          String.class,
          "The cursor of an event or a page. Without it, the latest events are returned.");
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only events of this job.");
  private static final Parameter<String> WORKER =
      new Parameter<>("worker", String.class, "Only events of this worker.");
  private static final Parameter<Long> WAIT =
      new Parameter<>(
          "wait_ms",
          Long.class,
          "How long to wait for the first event, up to 30000; 0 by default.");
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})(?:-(\\d{1,9}))?");
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int MAX_WAITING_REQUESTS = 384;

  /** Estimates for the cost of a read. */
  private static final int BYTES_PER_EVENT = 128;

  private static final int MAX_EVENTS_PER_ENTRY = 1000;

  /** The first {@code skipCount} events of the entry {@code sequence} are read; all if it is 0. */
  private record Cursor(long sequence, int skipCount) {
    static Cursor parse(String text) {
      Matcher matcher = CURSOR.matcher(text);
      if (!matcher.matches()) {
        throw new InvalidFieldException(
            AFTER.name(), "expected the cursor of an event or a page, found " + quoteValue(text));
      }
      return new Cursor(
          Long.parseLong(matcher.group(1)),
          matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)) + 1);
    }

    long getLastCompleteSequence() {
      return skipCount == 0 ? sequence : sequence - 1;
    }
  }

  private record Query(
      @Nullable String job,
      @Nullable String worker,
      int limit,
      long deadlineNanos,
      Visibility visibility,
      NamespaceScope scope,
      RemovedWorkers removedWorkers,
      Predicate<String> inScope) {

    /** Returns the matching events of {@code entry}, except for its first {@code skipCount}. */
    List<Event> selectEvents(ClusterState state, EncodedEntry entry, int skipCount) {
      if (!mayMatch(state, entry)) {
        return List.of();
      }
      return EventViews.renderEvents(
              state, removedWorkers, entry.parseEntry(), visibility, scope.hasAllNamespaces())
          .stream()
          .skip(skipCount)
          .filter(this::matchesJob)
          .filter(event -> isPermitted(state, entry, event))
          .filter(event -> worker == null || worker.equals(event.worker()))
          .toList();
    }

    ChangeLog.Page readEntries(ChangeLog log, long afterSequence) {
      return job == null
          ? log.readEntries(afterSequence, this::coversNamespace)
          : log.readNamespaceEntries(afterSequence, Namespaces.getNamespace(job)::equals);
    }

    boolean coversNamespace(String namespace) {
      return inScope.test(Namespaces.qualifyName(namespace, ""));
    }

    private boolean isPermitted(ClusterState state, EncodedEntry entry, Event event) {
      Long taskId = event.taskId();
      return event.namespace() == null
          || scope.isHistoryPermitted(
              state,
              event.namespace(),
              namespace ->
                  entry.getSequence() > namespace.getCreationId()
                      && (taskId == null || taskId > namespace.getPrecedingTaskId()));
    }

    private boolean matchesJob(Event event) {
      if (event.job() == null || event.namespace() == null) {
        return job == null && (event.namespace() == null || coversNamespace(event.namespace()));
      }
      String name = Namespaces.qualifyName(event.namespace(), event.job());
      return inScope.test(name) && (job == null || job.equals(name));
    }

    /** Spares parsing most of the change log. */
    private boolean mayMatch(ClusterState state, EncodedEntry entry) {
      if (job != null || worker == null) {
        return job == null || entry.mayContainText(job);
      }
      WorkerState member = state.findWorker(worker);
      return entry.mayContainText(worker)
          || (member != null && entry.containsTaskOn(member.id()))
          || removedWorkers.listRemovals(worker).stream()
              .filter(removal -> removal.sequence() >= entry.getSequence())
              .limit(1)
              .anyMatch(removal ->
                  removal.sequence() == entry.getSequence()
                      || entry.containsTaskOn(removal.workerId()));
    }
  }

  private final ServerNode node;
  private final PermitPool waitPermits;
  private volatile boolean closing;

  public EventEndpoints(ServerNode node) {
    this.node = node;
    this.waitPermits =
        new PermitPool(
            node.getShares(),
            Resource.LONG_POLLS,
            MAX_WAITING_REQUESTS,
            "requests that wait for events");
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute("GET", "/v1/events", READ, "readEvents", "Read the events after a cursor")
            .withParameters(AFTER, JOB, WORKER, WAIT, Paging.LIMIT)
            .buildJson(EventPage.class, this::readEvents));
  }

  /** Makes waiting requests return, so that they do not delay a shutdown. */
  public void endWaits() {
    closing = true;
  }

  private CompletableFuture<EventPage> readEvents(Exchange exchange) {
    String after = exchange.findParameter(AFTER);
    String job = exchange.findJobName(JOB);
    String worker = exchange.findParameter(WORKER);
    long waitMillis = exchange.getParameter(WAIT, 0L);
    if (waitMillis < 0 || waitMillis > MAX_WAIT_MILLIS) {
      throw new InvalidFieldException(
          WAIT.name(), "must be from 0 to %d, found %d".formatted(MAX_WAIT_MILLIS, waitMillis));
    }
    var query =
        new Query(
            job,
            worker,
            Paging.parseLimit(exchange, Api.MAX_BUFFERED_PAGE_SIZE),
            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis),
            exchange.getVisibility(),
            exchange.getScope(),
            node.getChangeLog().getRemovedWorkers(),
            exchange.getScope().createListFilter());
    PermitPool.Permit permit =
        waitMillis > 0 ? waitPermits.takePermit(exchange.getFlow(), 1) : null;
    return exchange
        .readState(
            state -> countRecords(state, query, after),
            state -> after == null ? readLatest(state, query) : readAfter(state, query, after))
        .thenCompose(page -> waitWhileEmpty(exchange, query, page))
        .whenComplete((_, _) -> {
          if (permit != null) {
            permit.release();
          }
        });
  }

  private CompletableFuture<EventPage> waitWhileEmpty(
      Exchange exchange, Query query, EventPage page) {
    if (!page.events().isEmpty()
        || closing
        || !node.getStatus().isServing()
        || System.nanoTime() - query.deadlineNanos() >= 0) {
      return CompletableFuture.completedFuture(page);
    }
    exchange.releasePermit();
    return new CompletableFuture<String>()
        .completeOnTimeout(page.cursor(), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(cursor ->
            exchange.readLocalState(
                state -> countRecords(state, query, cursor),
                state -> readAfter(state, query, cursor)))
        .thenCompose(next -> waitWhileEmpty(exchange, query, next));
  }

  /**
   * Without a filter or namespaces, a read ends at its limit. With one, it may search every
   * retained entry.
   */
  private long countRecords(ClusterState state, Query query, @Nullable String cursor) {
    long afterSequence = cursor == null ? 0 : Cursor.parse(cursor).getLastCompleteSequence();
    long eventCount = node.getChangeLog().countBytesAfter(afterSequence) / BYTES_PER_EVENT;
    return query.job() == null
            && query.worker() == null
            && state.getNamespaces().getRecordCount() == 0
        ? Math.min(eventCount, query.limit() + MAX_EVENTS_PER_ENTRY)
        : eventCount;
  }

  private EventPage readLatest(ClusterState state, Query query) {
    ChangeLog.Page changes = query.readEntries(node.getChangeLog(), 0);
    List<Event> newestFirst = new ArrayList<>();
    for (EncodedEntry entry : changes.entries().reversed()) {
      if (newestFirst.size() < query.limit()) {
        query.selectEvents(state, entry, 0).reversed().stream()
            .limit(query.limit() - newestFirst.size())
            .forEachOrdered(newestFirst::add);
      }
    }
    return new EventPage(newestFirst.reversed(), Long.toString(changes.lastSequence()));
  }

  private EventPage readAfter(ClusterState state, Query query, String cursor) {
    Cursor position = Cursor.parse(cursor);
    long sequence = position.sequence();
    int skipCount = position.skipCount();
    ChangeLog.Page changes =
        query.readEntries(node.getChangeLog(), position.getLastCompleteSequence());
    if (!changes.complete()
        || node.getChangeLog().isSkipped(sequence)
        || sequence > node.getChangeLog().getLastSequence()) {
      throw new ProblemException(
          410,
          "this server does not have the events after cursor %s; read the current state and start without a cursor"
              .formatted(cursor));
    }
    List<Event> events = new ArrayList<>();
    for (EncodedEntry entry : changes.entries()) {
      query.selectEvents(state, entry, entry.getSequence() == sequence ? skipCount : 0).stream()
          .limit(query.limit() - events.size())
          .forEachOrdered(events::add);
      if (events.size() == query.limit()) {
        return new EventPage(events, events.getLast().cursor());
      }
    }
    return new EventPage(events, Long.toString(changes.lastSequence()));
  }
}
