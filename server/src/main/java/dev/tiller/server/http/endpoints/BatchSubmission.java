package dev.tiller.server.http.endpoints;

import dev.tiller.client.Api;
import dev.tiller.client.model.BatchResponse;
import dev.tiller.client.model.BatchResponse.Item;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.Problem;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.jobspec.Fields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits the items of a batch request as separate commands, a window at a time, so that one batch
 * does not use up the server's limit of pending commands.
 */
final class BatchSubmission {
  private static final int WINDOW_SIZE = 128;

  /** {@code change} fails if the item is invalid. */
  private record PreparedItem(
      @Nullable String namespace, String name, CompletableFuture<PreparedChange> change) {}

  private final Exchange exchange;
  private final List<PreparedItem> items;
  private final List<Item> results = new ArrayList<>();

  private BatchSubmission(Exchange exchange, List<PreparedItem> items) {
    this.exchange = exchange;
    this.items = items;
  }

  /** {@code prepareChange} gets each item with its number, which counts from 1. */
  static <T> CompletableFuture<BatchResponse> submitBatch(
      Exchange exchange,
      String field,
      @Nullable List<T> items,
      Function<T, @Nullable String> findNamespace,
      Function<T, String> getName,
      BiFunction<T, Integer, CompletableFuture<PreparedChange>> prepareChange) {
    List<PreparedItem> prepared = new ArrayList<>();
    for (T item :
        Fields.parseList(
            field, Fields.requirePresent(field, items), Api.MAX_BATCH_SIZE, (_, item) -> item)) {
      exchange.checkRequestIsOpen();
      prepared.add(
          new PreparedItem(
              findNamespace.apply(item),
              getName.apply(item),
              CompletableFuture.completedFuture(prepared.size() + 1)
                  .thenCompose(itemNumber -> prepareChange.apply(item, itemNumber))));
    }
    return exchange
        .getSubmitter()
        .beginBatch()
        .thenCompose(_ -> new BatchSubmission(exchange, prepared).submitNextWindow());
  }

  private CompletableFuture<BatchResponse> submitNextWindow() {
    if (results.size() == items.size()) {
      return CompletableFuture.completedFuture(new BatchResponse(results));
    }
    List<CompletableFuture<Item>> window = new ArrayList<>();
    // The items of a window may be decided in any order, so it has no two of one job.
    Set<String> names = new HashSet<>();
    for (int index = results.size();
        index < items.size() && window.size() < WINDOW_SIZE && names.add(items.get(index).name());
        index++) {
      window.add(submitItem(index));
    }
    return CompletableFuture.allOf(window.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> {
          window.forEach(result -> results.add(result.join()));
          checkResultsAreFinal();
          return submitNextWindow();
        });
  }

  private CompletableFuture<Item> submitItem(int index) {
    PreparedItem item = items.get(index);
    return item.change()
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .thenCompose(change ->
            change.isPresent()
                ? change.get().submitChange(exchange, index + 1)
                : recordFailure(index, item.change().exceptionNow()))
        .handle((change, failure) ->
            new Item(
                item.name(),
                change,
                failure == null ? null : ProblemException.describeFailure(failure)));
  }

  /** No other attempt of the batch may apply an item that this one reports as refused. */
  private CompletableFuture<JobChange> recordFailure(int index, Throwable failure) {
    if (failsRequest(ProblemException.describeFailure(failure))) {
      return CompletableFuture.failedFuture(failure);
    }
    PreparedItem item = items.get(index);
    return exchange
        .getSubmitter()
        .skipItem(index + 1, failure)
        .thenApply(earlier ->
            Results.renderRepeatedChange(exchange, item.namespace(), item.name(), earlier));
  }

  /** A 503 with a field says that the item's registry is unavailable. */
  static boolean failsRequest(Problem problem) {
    return problem.status() == 401
        || problem.status() == 429
        || (problem.status() > 500 && problem.field() == null);
  }

  /** A failure that is not the item's own fails the request, which its key makes safe to repeat. */
  private void checkResultsAreFinal() {
    for (int index = 0; index < results.size(); index++) {
      Problem problem = results.get(index).problem();
      if (problem != null && failsRequest(problem)) {
        boolean allRefused =
            results.stream()
                .map(Item::problem)
                .allMatch(other -> other != null && other.outcome() == Problem.Outcome.REFUSED);
        throw new ProblemException(problem.status(), problem.detail(), !allRefused);
      }
    }
  }
}
