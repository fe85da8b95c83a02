package dev.tiller.client.jobfile;

import static dev.tiller.client.json.InvalidFieldException.appendField;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.ApiJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.events.SequenceStartEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses YAML documents, each a job or a list of jobs. It builds the tree from the parser's events,
 * because the library's composer has no limit on nesting or on the expanded size of aliases.
 */
final class YamlSource {
  /** Bounds the file's size after aliases are expanded; a node counts as one more character. */
  private static final long MAX_EXPANDED_SIZE = 4L * JobFileReader.MAX_FILE_BYTES;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Set<String> NULL_LITERALS = Set.of("", "~", "null", "Null", "NULL");
  private static final String MERGE_KEY = "<<";
  private static final Pattern JSON_COMMENT = Pattern.compile("^/[/*].*\\s|\\s(?://|/\\*\\s)");

  private record AnchoredValue(JsonNode value, long expandedSize) {}

  private final Iterator<Event> events;
  private final String sourceName;
  private final Map<String, AnchoredValue> anchors = new HashMap<>();
  private Map<String, Integer> fieldLines = new HashMap<>();
  private long expandedSize;
  private boolean isFlowDocument;

  private YamlSource(String text, String sourceName) {
    LoadSettings settings =
        LoadSettings.builder()
            .setCodePointLimit(JobFileReader.MAX_FILE_BYTES)
            .setBufferSize(text.length() + 1)
            .build();
    this.events = new Parse(settings).parseString(text).iterator();
    this.sourceName = sourceName;
  }

  static List<SourceDocument> parseDocuments(String text, String sourceName) {
    try {
      return new YamlSource(text, sourceName).parseStream();
    } catch (MarkedYamlEngineException failure) {
      String context = failure.getContext() == null ? "" : failure.getContext().strip();
      throw new JobFileException(
          sourceName,
          getLine(failure.getProblemMark()),
          "invalid YAML: "
              + failure.getProblem()
              + (context.isEmpty() || failure.getContextMark().isEmpty()
                  ? ""
                  : " (%s on line %d)".formatted(context, getLine(failure.getContextMark())))
              + describeNoBreakSpace(text));
    } catch (ReaderException failure) {
      throw new JobFileException(
          sourceName,
          (int) text.substring(0, text.indexOf(failure.getCodePoint()) + 1).lines().count(),
          "invalid YAML: the character U+%04X must be escaped, inside double quotes"
              .formatted(failure.getCodePoint()));
    } catch (YamlEngineException | IllegalArgumentException failure) {
      throw new JobFileException(sourceName, 0, "invalid YAML: " + failure.getMessage());
    }
  }

  /** Text pasted from a web page has this space, which looks like YAML's but is not. */
  private static String describeNoBreakSpace(String text) {
    int index = text.indexOf('\u00a0');
    return index < 0
        ? ""
        : "; line %d has a no-break space (U+00A0)"
            .formatted(text.substring(0, index + 1).lines().count());
  }

  private List<SourceDocument> parseStream() {
    List<SourceDocument> documents = new ArrayList<>();
    while (events.hasNext()) {
      Event event = events.next();
      if (event instanceof SequenceStartEvent) {
        for (Event item = events.next(); !isEnd(item); item = events.next()) {
          documents.add(parseDocument(item));
        }
      } else if (event instanceof NodeEvent) {
        documents.add(parseDocument(event));
      }
    }
    documents.removeIf(document -> document.tree().isNull());
    return documents;
  }

  private SourceDocument parseDocument(Event first) {
    fieldLines = new HashMap<>();
    isFlowDocument = first instanceof MappingStartEvent mapping && mapping.isFlow();
    return new SourceDocument(parseValue(first, "", 0), fieldLines);
  }

  private JsonNode parseValue(Event event, String path, int depth) {
    fieldLines.putIfAbsent(path, getLine(event.getStartMark()));
    if (depth > ApiJson.MAX_NESTING_DEPTH) {
      throw createFailure(event, "nesting exceeds %d levels".formatted(ApiJson.MAX_NESTING_DEPTH));
    }
    if (event instanceof AliasEvent alias) {
      AnchoredValue target = anchors.get(alias.getAlias().getValue());
      if (target == null) {
        throw createFailure(
            event,
            "undefined alias *%s; quote a value that starts with *"
                .formatted(alias.getAlias().getValue()));
      }
      addExpandedSize(event, target.expandedSize());
      return target.value();
    }
    long sizeBefore = expandedSize;
    addExpandedSize(event, 1);
    JsonNode value =
        switch (event) {
          case ScalarEvent scalar -> parseScalar(scalar);
          case MappingStartEvent _ -> parseMapping(path, depth);
          default -> parseSequence(path, depth);
        };
    Optional<String> tag =
        event instanceof ScalarEvent scalar
            ? scalar.getTag()
            : ((CollectionStartEvent) event).getTag();
    if (tag.isPresent() && !tag.get().startsWith("tag:yaml.org,2002:")) {
      throw createFailure(
          event,
          "unsupported tag %s; quote a value that starts with !".formatted(quoteValue(tag.get())));
    }
    var anchored = new AnchoredValue(value, expandedSize - sizeBefore);
    ((NodeEvent) event).getAnchor().ifPresent(anchor -> anchors.put(anchor.getValue(), anchored));
    return value;
  }

  /** YAML would join a JSON comment and the adjacent value into one unquoted string. */
  private void checkNoJsonComment(ScalarEvent scalar) {
    String value = scalar.getValue();
    boolean isMultiline = getLine(scalar.getStartMark()) != getLine(scalar.getEndMark());
    if (scalar.isPlain()
        && (isFlowDocument || (isMultiline && value.startsWith("//")))
        && JSON_COMMENT.matcher(value).find()) {
      throw createFailure(
          scalar,
          "this job is YAML, not valid JSON, so its comments start with #; if %s is a value, quote it"
              .formatted(quoteValue(value)));
    }
  }

  private JsonNode parseScalar(ScalarEvent scalar) {
    checkNoJsonComment(scalar);
    addExpandedSize(scalar, scalar.getValue().length());
    return scalar.isPlain()
            && scalar.getTag().isEmpty()
            && NULL_LITERALS.contains(scalar.getValue())
        ? NODES.nullNode()
        : NODES.stringNode(scalar.getValue());
  }

  private JsonNode parseSequence(String path, int depth) {
    ArrayNode array = NODES.arrayNode();
    for (Event item = events.next(); !isEnd(item); item = events.next()) {
      array.add(parseValue(item, appendIndex(path, array.size()), depth + 1));
    }
    return array;
  }

  private JsonNode parseMapping(String path, int depth) {
    ObjectNode object = NODES.objectNode();
    for (Event key = events.next(); !isEnd(key); key = events.next()) {
      if (!(key instanceof ScalarEvent scalar)) {
        throw createFailure(key, "a field name must be a string; quote a value that starts with {");
      }
      String name = scalar.getValue();
      addExpandedSize(key, name.length());
      String fieldPath = appendField(path, name);
      if (object.has(name)) {
        throw createFailure(
            key,
            "%s: duplicate field, first set on line %d%s"
                .formatted(
                    fieldPath,
                    fieldLines.get(fieldPath),
                    path.isEmpty() ? "; separate jobs with ---" : ""));
      }
      fieldLines.put(fieldPath, getLine(key.getStartMark()));
      object.set(name, parseValue(events.next(), fieldPath, depth + 1));
    }
    JsonNode merged = object.remove(MERGE_KEY);
    if (merged != null) {
      for (JsonNode source : merged.isArray() ? merged : List.of(merged)) {
        if (!source.isObject()) {
          int line = JobFileEntry.findLine(fieldLines, appendField(path, MERGE_KEY));
          throw new JobFileException(
              sourceName, line, "<<: expected a mapping or a list of mappings");
        }
        source.properties().forEach(field -> object.putIfAbsent(field.getKey(), field.getValue()));
      }
    }
    return object;
  }

  private void addExpandedSize(Event event, long size) {
    expandedSize += size;
    if (expandedSize > MAX_EXPANDED_SIZE) {
      throw createFailure(
          event, "aliases expand to more than %d characters".formatted(MAX_EXPANDED_SIZE));
    }
  }

  private JobFileException createFailure(Event event, String reason) {
    return new JobFileException(sourceName, getLine(event.getStartMark()), reason);
  }

  private static boolean isEnd(Event event) {
    return event instanceof CollectionEndEvent;
  }

  private static int getLine(Optional<Mark> mark) {
    return mark.map(position -> position.getLine() + 1).orElse(0);
  }
}
