package dev.tiller.cli.nomad.syntax;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A block of a job file. It records which of its members have been read, so that the others can be
 * reported. An attribute whose value is an object can be read as a block, as in Nomad.
 */
public final class Block {
  private static final Pattern DURATION_PART =
      Pattern.compile("(\\d+(?:\\.\\d*)?|\\.\\d+)(ns|us|µs|ms|s|m|h)");
  private static final Map<String, Double> MILLIS_BY_UNIT =
      Map.of("ns", 1e-6, "us", 1e-3, "µs", 1e-3, "ms", 1.0, "s", 1e3, "m", 6e4, "h", 3.6e6);

  /**
   * An attribute or block that nothing has read.
   *
   * @param parentType the type of its block
   * @param isZero whether it is an attribute whose value is false, 0 or an empty object
   */
  public record UnreadMember(String parentType, String name, int line, boolean isZero) {}

  private record Attribute(Object value, int line) {}

  private final String type;
  private final String label;
  private final int line;
  private final Map<String, Attribute> attributes = new LinkedHashMap<>();
  private final List<Block> blocks = new ArrayList<>();
  private final Set<String> readNames = new HashSet<>();

  Block(String type, String label, int line) {
    this.type = type;
    this.label = label;
    this.line = line;
  }

  void addAttribute(String name, Object value, int attributeLine) {
    if (!Values.isNull(value)
        && attributes.put(name, new Attribute(value, attributeLine)) != null) {
      throw new SourceException(attributeLine, "the attribute %s is repeated".formatted(name));
    }
  }

  void addBlock(Block block) {
    blocks.add(block);
  }

  /** Returns the block's first label, or else its attribute {@code name}, or "". */
  public String getLabel() {
    return label.isEmpty() ? getText("name", "") : label;
  }

  public int getLine() {
    return line;
  }

  /** Returns the line of the attribute {@code name}, or else that of the block. */
  public int getLine(String name) {
    Attribute attribute = attributes.get(name);
    return attribute == null ? line : attribute.line;
  }

  /** Returns the child blocks of {@code childType}, in their order. */
  public List<Block> listBlocks(String childType) {
    readNames.add(childType);
    Attribute attribute = attributes.remove(childType);
    if (attribute != null) {
      for (Object element :
          attribute.value instanceof List<?> list ? list : List.of(attribute.value)) {
        var block = new Block(childType, "", attribute.line);
        convert(childType, new Attribute(element, attribute.line), Values::toMap)
            .forEach((name, value) -> block.addAttribute(name, value, attribute.line));
        blocks.add(block);
      }
    }
    return blocks.stream().filter(block -> block.type.equals(childType)).toList();
  }

  /**
   * Returns the members of all child blocks of {@code childType} as one block, which may be empty.
   */
  public Block getBlock(String childType) {
    List<Block> found = listBlocks(childType);
    if (found.isEmpty()) {
      return new Block(childType, "", line);
    }
    Block first = found.getFirst();
    for (Block other : found.subList(1, found.size())) {
      first.attributes.putAll(other.attributes);
      first.blocks.addAll(other.blocks);
      blocks.remove(other);
    }
    return first;
  }

  /** Reads every attribute as text. */
  public Map<String, String> getTexts() {
    Map<String, String> texts = new LinkedHashMap<>();
    attributes.keySet().forEach(name -> texts.put(name, getText(name, "")));
    return texts;
  }

  /** Returns null for an empty string too. */
  public @Nullable String findText(String name) {
    String text = getText(name, "");
    return text.isEmpty() ? null : text;
  }

  public String getText(String name, String defaultValue) {
    String text = find(name, Values::toText);
    return text == null || text.isEmpty() ? defaultValue : text;
  }

  /** A single value counts as a list of one. */
  public List<String> listTexts(String name) {
    List<String> texts =
        find(
            name,
            value ->
                (value instanceof List<?> list ? list : List.of(value))
                    .stream().map(Values::toText).toList());
    return texts == null ? List.of() : texts;
  }

  public @Nullable Integer findInteger(String name) {
    return find(name, Values::toInteger);
  }

  public int getInteger(String name, int defaultValue) {
    return Objects.requireNonNullElse(findInteger(name), defaultValue);
  }

  public @Nullable Boolean findBoolean(String name) {
    return find(name, Values::toBoolean);
  }

  public boolean isTrue(String name) {
    return Boolean.TRUE.equals(findBoolean(name));
  }

  /** Reads a duration in Go's syntax, or a number of nanoseconds. */
  public @Nullable Long findMillis(String name) {
    return find(name, Block::parseMillis);
  }

  private static long parseMillis(Object value) {
    if (value instanceof BigDecimal || value.equals("0")) {
      return Values.toNumber(value).movePointLeft(6).longValue();
    }
    Matcher part = DURATION_PART.matcher(Values.toText(value));
    double millis = 0;
    do {
      if (!part.lookingAt()) {
        throw new IllegalArgumentException("expected a duration such as 30s, found " + value);
      }
      millis +=
          Double.parseDouble(part.group(1))
              * Objects.requireNonNull(MILLIS_BY_UNIT.get(part.group(2)));
      part.region(part.end(), part.regionEnd());
    } while (part.regionStart() < part.regionEnd());
    return Math.round(millis);
  }

  private <T> @Nullable T find(String name, Function<Object, T> conversion) {
    readNames.add(name);
    Attribute attribute = attributes.get(name);
    return attribute == null ? null : convert(name, attribute, conversion);
  }

  private static <T> T convert(String name, Attribute attribute, Function<Object, T> conversion) {
    try {
      return conversion.apply(attribute.value);
    } catch (IllegalArgumentException invalid) {
      throw new SourceException(attribute.line, name + ": " + invalid.getMessage());
    }
  }

  /** Marks the whole block as read, after it has been reported as one construct. */
  public void markRead() {
    readNames.addAll(attributes.keySet());
    for (Block block : blocks) {
      readNames.add(block.type);
      block.markRead();
    }
  }

  /** Lists the unread members, at any depth. Nomad takes an empty string or list for unset. */
  public List<UnreadMember> listUnreadMembers() {
    List<UnreadMember> members = new ArrayList<>();
    attributes.forEach((name, attribute) -> {
      if (!readNames.contains(name) && !Values.isUnset(attribute.value)) {
        members.add(new UnreadMember(type, name, attribute.line, Values.isZero(attribute.value)));
      }
    });
    for (Block block : blocks) {
      if (readNames.contains(block.type)) {
        members.addAll(block.listUnreadMembers());
      } else {
        members.add(new UnreadMember(type, block.type, block.line, /* isZero= */ false));
      }
    }
    return members;
  }
}
