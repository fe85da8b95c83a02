package dev.tiller.server.http.routing;

import com.google.common.collect.Lists;
import dev.tiller.client.Api;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Page;
import dev.tiller.server.http.messages.Parameter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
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
  public static final Parameter<String> PAGE_TOKEN =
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

  /** Returns the page token of a list whose keys are numbers. */
  public static @Nullable Long findLastNumber(Exchange exchange) {
    return parseNumber(exchange.findParameter(PAGE_TOKEN));
  }

  private static @Nullable Long parseNumber(@Nullable String token) {
    return token == null ? null : Parameter.parseLong(PAGE_TOKEN.name(), token);
  }

  /** Orders {@code records} by their unique name, and renders only those on the page. */
  public <R, T> Page<T> selectByName(
      Stream<R> records, Function<R, String> getName, Function<R, T> render) {
    return selectPage(records, getName, pageToken, (last, _) -> last, render);
  }

  public <R, T> Page<T> selectByNumber(
      Stream<R> records, ToLongFunction<R> getNumber, Function<R, T> render) {
    return selectPage(
        records,
        getNumber::applyAsLong,
        parseNumber(pageToken),
        (last, _) -> last.toString(),
        render);
  }

  /** For records that share a number. A token has the name only if the next page needs it. */
  public <R, T> Page<T> selectByNumberAndName(
      Stream<R> records,
      ToLongFunction<R> getNumber,
      Function<R, String> getName,
      Function<R, T> render) {
    return selectPage(
        records,
        record -> new NumberAndName(getNumber.applyAsLong(record), getName.apply(record)),
        pageToken == null ? null : NumberAndName.parseToken(pageToken),
        (last, next) -> last.number() + (last.number() == next.number() ? ":" + last.name() : ""),
        render);
  }

  /** A null {@code name} follows all others. */
  private record NumberAndName(long number, @Nullable String name)
      implements Comparable<NumberAndName> {
    private static final Comparator<NumberAndName> ORDER =
        Comparator.comparingLong(NumberAndName::number)
            .thenComparing(NumberAndName::name, Comparator.nullsLast(Comparator.naturalOrder()));

    static NumberAndName parseToken(String token) {
      String[] parts = token.split(":", 2);
      return new NumberAndName(
          Parameter.parseLong(PAGE_TOKEN.name(), parts[0]), parts.length == 2 ? parts[1] : null);
    }

    @Override
    public int compareTo(NumberAndName other) {
      return ORDER.compare(this, other);
    }
  }

  /**
   * Renders each item only while it is encoded, so a garbage collection has little to copy.
   *
   * @param formatToken gets the last key of this page, and the first of the next
   */
  private <K extends Comparable<K>, R, T> Page<T> selectPage(
      Stream<R> records,
      Function<R, K> getKey,
      @Nullable K lastKey,
      BiFunction<K, K, String> formatToken,
      Function<R, T> render) {
    var selection = new Selection<K, R>(limit + 1, lastKey);
    records.forEach(record -> selection.offerRecord(getKey.apply(record), record));
    List<Keyed<K, R>> selected = selection.sortAndTruncate();
    return new Page<>(
        Lists.transform(
            selected.subList(0, Math.min(limit, selected.size())),
            keyed -> render.apply(keyed.record())),
        selection.totalCount,
        selected.size() > limit
            ? formatToken.apply(selected.get(limit - 1).key(), selected.get(limit).key())
            : null);
  }

  /** Sorting reads only the keys, which were allocated together, and not the scattered records. */
  private record Keyed<K extends Comparable<K>, R>(K key, R record) {}

  /** The records with the least keys after {@code lastKey}. It holds at most twice its size. */
  private static final class Selection<K extends Comparable<K>, R> {
    private final int size;
    private final @Nullable K lastKey;
    private final List<Keyed<K, R>> records = new ArrayList<>();
    private @Nullable K greatestKey;
    private int totalCount;

    Selection(int size, @Nullable K lastKey) {
      this.size = size;
      this.lastKey = lastKey;
    }

    void offerRecord(K key, R record) {
      totalCount++;
      if ((lastKey == null || key.compareTo(lastKey) > 0)
          && (greatestKey == null || key.compareTo(greatestKey) < 0)) {
        records.add(new Keyed<>(key, record));
        if (records.size() == 2 * size) {
          greatestKey = sortAndTruncate().getLast().key();
        }
      }
    }

    List<Keyed<K, R>> sortAndTruncate() {
      records.sort((left, right) -> left.key().compareTo(right.key()));
      records.subList(Math.min(size, records.size()), records.size()).clear();
      return records;
    }
  }
}
