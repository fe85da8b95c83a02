package dev.tiller.core.planner;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.WorkerInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Finds, among many sets of constraints, those that one worker satisfies. Each set defines a class
 * of workers. A class with a rule that lists its values is found by those values; the others are
 * tested one by one. Confined to one thread.
 */
public final class ClassMatcher {
  private record Key(String attribute, String value) {}

  private static final class Definition {
    final long classId;
    final List<AttributeRule> rules;
    final List<Key> keys;

    Definition(long classId, List<AttributeRule> rules, List<Key> keys) {
      this.classId = classId;
      this.rules = rules;
      this.keys = keys;
    }
  }

  private static final Key ANY_WORKER = new Key("", "");

  private final Long2ObjectMap<Definition> definitionsById = new Long2ObjectOpenHashMap<>();
  private final SetMultimap<Key, Definition> definitionsByKey = LinkedHashMultimap.create();

  public void addClass(long classId, Placement placement) {
    List<AttributeRule> rules = AttributeRule.listRules(placement);
    // The key that the fewest other classes share is the most likely to tell them apart.
    List<Key> keys =
        rules.stream()
            .filter(AttributeRule::isEnumerated)
            .map(rule ->
                rule.values().stream().map(value -> new Key(rule.attribute(), value)).toList())
            .min(Comparator.comparingInt(this::countDefinitions))
            .orElse(List.of(ANY_WORKER));
    var definition = new Definition(classId, rules, keys);
    definitionsById.put(classId, definition);
    keys.forEach(key -> definitionsByKey.put(key, definition));
  }

  private int countDefinitions(List<Key> keys) {
    return keys.stream().mapToInt(key -> 1 + definitionsByKey.get(key).size()).sum();
  }

  public void removeClass(long classId) {
    Definition definition = definitionsById.remove(classId);
    if (definition != null) {
      definition.keys.forEach(key -> definitionsByKey.remove(key, definition));
    }
  }

  /** Returns the ids of the classes that {@code worker} belongs to. */
  public LongList matchWorker(WorkerInfo worker) {
    LongList classIds = new LongArrayList();
    addMatches(definitionsByKey.get(ANY_WORKER), worker, classIds);
    for (String attribute : AttributeRule.listAttributeNames(worker)) {
      String value = AttributeRule.getAttribute(worker, attribute);
      if (value != null) {
        addMatches(definitionsByKey.get(new Key(attribute, value)), worker, classIds);
      }
    }
    return classIds;
  }

  private static void addMatches(
      Collection<Definition> definitions, WorkerInfo worker, LongList classIds) {
    for (Definition definition : definitions) {
      int index = 0;
      while (index < definition.rules.size() && definition.rules.get(index).acceptsWorker(worker)) {
        index++;
      }
      if (index == definition.rules.size()) {
        classIds.add(definition.classId);
      }
    }
  }
}
