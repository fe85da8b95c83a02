package dev.tiller.server.http.routing;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.tiller.client.Api;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Page;
import java.util.Comparator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page by key. The token is the last key of the previous page, so an item that exists
 * throughout is listed exactly once, on whichever server and however the others change.
 */
public final class Paging {
  public static final Parameter<Long> LIMIT =
      new Parameter<>(
          "limit",
          Long.class,
          "The most items to return: 1000 by default, and at most 250000, or 10000 events.");
  static final Parameter<String> PAGE_TOKEN =
      new Parameter<>("page_token", String.class, "The next_page_token of the previous page.");

  private static final long DEFAULT_LIMIT = 1000;

  private final int limit;
  private final @Nullable String pageToken;

  public Paging(Exchange exchange) {
    limit = parseLimit(exchange, Api.MAX_PAGE_SIZE);
    pageToken = exchange.findParameter(PAGE_TOKEN);
  }

  public static int parseLimit(Exchange exchange, int maxLimit) {
    long requested = exchange.getParameter(LIMIT, DEFAULT_LIMIT);
    if (requested < 1 || requested > maxLimit) {
      throw new InvalidFieldException(
          LIMIT.name(), "must be from 1 to %d, found %d".formatted(maxLimit, requested));
    }
    return (int) requested;
  }

  /** Orders {@code records} by their unique name, and renders only those on the page. */
  public <R, T> Page<T> selectByName(
      Stream<R> records, Function<R, String> getName, Function<R, T> render) {
    return selectPage(
        records,
        record -> pageToken == null || getName.apply(record).compareTo(pageToken) > 0,
        Comparator.comparing(getName),
        getName,
        render);
  }

  public <R, T> Page<T> selectByNumber(
      Stream<R> records, ToLongFunction<R> getNumber, Function<R, T> render) {
    long lastNumber =
        pageToken == null ? Long.MIN_VALUE : Parameter.parseLong(PAGE_TOKEN.name(), pageToken);
    return selectPage(
        records,
        record -> getNumber.applyAsLong(record) > lastNumber,
        Comparator.comparingLong(getNumber),
        record -> Long.toString(getNumber.applyAsLong(record)),
        render);
  }

  /**
   * Retains at most two pages of records, and renders each item only while it is encoded, so a
   * garbage collection has little to copy.
   */
  private <R, T> Page<T> selectPage(
      Stream<R> records,
      Predicate<R> followsToken,
      Comparator<R> order,
      Function<R, String> formatToken,
      Function<R, T> render) {
    return records.collect(
        Collectors.teeing(
            Collectors.filtering(followsToken, Comparators.least(limit + 1, order)),
            Collectors.counting(),
            (selected, total) ->
                new Page<>(
                    Lists.transform(
                        selected.subList(0, Math.min(limit, selected.size())), render::apply),
                    total.intValue(),
                    selected.size() > limit ? formatToken.apply(selected.get(limit - 1)) : null)));
  }
}
