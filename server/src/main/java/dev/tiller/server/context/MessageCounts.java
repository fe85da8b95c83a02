package dev.tiller.server.context;

import com.google.common.collect.Maps;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** Counts messages by their kind. Thread-safe. */
public final class MessageCounts<K extends Enum<K>> {
  private final Map<K, LongAdder> countsByKind;

  MessageCounts(Class<K> kindClass) {
    countsByKind =
        Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(kindClass), _ -> new LongAdder()));
  }

  public void countMessage(K kind) {
    Objects.requireNonNull(countsByKind.get(kind)).increment();
  }

  public void forEachKind(BiConsumer<K, LongAdder> action) {
    countsByKind.forEach(action);
  }
}
