package dev.tiller.cli.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders items as aligned columns, or one item as a list of fields. */
public final class Table<T> {
  private static final int MIN_PARALLEL_ROW_COUNT = 5000;

  private final List<String> headers = new ArrayList<>();
  private final List<Function<T, @Nullable Object>> accessors = new ArrayList<>();

  public Table<T> addColumn(String header, Function<T, @Nullable Object> accessor) {
    headers.add(header);
    accessors.add(accessor);
    return this;
  }

  public Table<T> addColumnIf(
      boolean shown, String header, Function<T, @Nullable Object> accessor) {
    return shown ? addColumn(header, accessor) : this;
  }

  /** Returns a header line and one line for each item. */
  public String renderRows(List<T> items) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(headers.stream().map(header -> header.toUpperCase(Locale.ROOT)).toList());
    rows.addAll(streamElements(items).map(this::formatRow).toList());
    return alignColumns(rows);
  }

  /** Returns one line for each column whose value is not null. */
  public String renderFields(T item) {
    List<List<String>> rows = new ArrayList<>();
    for (int column = 0; column < headers.size(); column++) {
      Object value = accessors.get(column).apply(item);
      if (value != null) {
        rows.add(List.of(headers.get(column) + ":", Formats.formatValue(value)));
      }
    }
    return alignColumns(rows);
  }

  private List<String> formatRow(T item) {
    String[] cells = new String[accessors.size()];
    Arrays.setAll(cells, column -> Formats.formatValue(accessors.get(column).apply(item)));
    return Arrays.asList(cells);
  }

  private static String alignColumns(List<List<String>> rows) {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    return streamElements(rows).map(row -> padRow(row, widths)).collect(Collectors.joining());
  }

  private static String padRow(List<String> row, int[] widths) {
    var text = new StringBuilder(160);
    for (int column = 0; column < widths.length - 1; column++) {
      String cell = row.get(column);
      text.append(cell).repeat(' ', widths[column] - cell.length() + 2);
    }
    return text.append(row.getLast()).append('\n').toString();
  }

  private static <E> Stream<E> streamElements(List<E> elements) {
    return elements.size() < MIN_PARALLEL_ROW_COUNT ? elements.stream() : elements.parallelStream();
  }
}
