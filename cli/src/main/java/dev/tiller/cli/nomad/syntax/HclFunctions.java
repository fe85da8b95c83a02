package dev.tiller.cli.nomad.syntax;

import static dev.tiller.cli.nomad.syntax.Values.toInteger;
import static dev.tiller.cli.nomad.syntax.Values.toList;
import static dev.tiller.cli.nomad.syntax.Values.toMap;
import static dev.tiller.cli.nomad.syntax.Values.toNumber;
import static dev.tiller.cli.nomad.syntax.Values.toText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.re2j.PatternSyntaxException;
import dev.tiller.client.jobfile.TextFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The functions of Nomad's HCL. Relative paths start at {@code directory}. */
record HclFunctions(Path directory) {
  private static final int MAX_RANGE_LENGTH = 1024;
  private static final Pattern WORD_START = Pattern.compile("(?<![\\p{L}\\p{N}_])\\p{L}");

  /** Throws {@link IllegalArgumentException} for an unknown name or unsuitable arguments. */
  Object call(String name, List<Object> arguments) {
    try {
      Object result = callTextFunction(name, arguments);
      result = result != null ? result : callCollectionFunction(name, arguments);
      return result != null ? result : callOtherFunction(name, arguments);
    } catch (IndexOutOfBoundsException | NoSuchElementException _) {
      throw new IllegalArgumentException(name + ": an argument is missing or out of range");
    } catch (IOException
        | JacksonException
        | PatternSyntaxException
        | IllegalArgumentException failure) {
      throw new IllegalArgumentException(name + ": " + failure.getMessage(), failure);
    }
  }

  private static @Nullable Object callTextFunction(String name, List<Object> arguments) {
    List<String> texts = Lists.transform(arguments, Values::toText);
    return switch (name) {
      case "lower" -> texts.get(0).toLowerCase(Locale.ROOT);
      case "upper" -> texts.get(0).toUpperCase(Locale.ROOT);
      case "title" ->
          WORD_START
              .matcher(texts.get(0))
              .replaceAll(letter -> letter.group().toUpperCase(Locale.ROOT));
      case "trimspace" -> texts.get(0).strip();
      case "chomp" -> CharMatcher.anyOf("\r\n").trimTrailingFrom(texts.get(0));
      case "trim" -> CharMatcher.anyOf(texts.get(1)).trimFrom(texts.get(0));
      case "trimprefix" -> Strings.CS.removeStart(texts.get(0), texts.get(1));
      case "trimsuffix" -> Strings.CS.removeEnd(texts.get(0), texts.get(1));
      case "replace" -> texts.get(0).replace(texts.get(1), texts.get(2));
      case "regex_replace" -> HclFormats.replaceMatches(texts.get(0), texts.get(1), texts.get(2));
      case "split" ->
          texts.get(0).isEmpty()
              ? texts.get(1).codePoints().mapToObj(Character::toString).toList()
              : Splitter.on(texts.get(0)).splitToList(texts.get(1));
      case "strlen" -> BigDecimal.valueOf(texts.get(0).codePoints().count());
      case "substr" ->
          StringUtils.left(
              StringUtils.substring(texts.get(0), toInteger(arguments.get(1))),
              toInteger(arguments.get(2)) < 0 ? Integer.MAX_VALUE : toInteger(arguments.get(2)));
      case "indent" ->
          texts
              .get(1)
              .replace("\n", "\n" + " ".repeat(Math.min(toInteger(arguments.get(0)), 1024)));
      case "format" -> HclFormats.formatText(texts.get(0), arguments.subList(1, arguments.size()));
      case "basename" -> String.valueOf(Path.of(texts.get(0)).getFileName());
      case "dirname" ->
          texts.get(0).contains("/") ? StringUtils.substringBeforeLast(texts.get(0), "/") : ".";
      case "urlencode" ->
          URLEncoder.encode(texts.get(0), UTF_8).replace("*", "%2A").replace("%7E", "~");
      case "base64encode" -> Base64.getEncoder().encodeToString(texts.get(0).getBytes(UTF_8));
      case "base64decode" -> new String(Base64.getDecoder().decode(texts.get(0)), UTF_8);
      case "sha256" -> Hashing.sha256().hashString(texts.get(0), UTF_8).toString();
      case "tostring" -> texts.get(0);
      default -> null;
    };
  }

  private static @Nullable Object callCollectionFunction(String name, List<Object> arguments) {
    Object first = arguments.isEmpty() ? Values.NULL : arguments.getFirst();
    return switch (name) {
      case "join" ->
          flatten(arguments.subList(1, arguments.size()))
              .map(Values::toText)
              .collect(Collectors.joining(toText(first)));
      case "formatlist" ->
          HclFormats.formatList(toText(first), arguments.subList(1, arguments.size()));
      case "concat" -> arguments.stream().flatMap(list -> toList(list).stream()).toList();
      case "flatten" -> flatten(first).toList();
      case "length" ->
          BigDecimal.valueOf(first instanceof Map<?, ?> map ? map.size() : toList(first).size());
      case "keys" -> List.copyOf(new TreeMap<>(toMap(first)).keySet());
      case "values" -> List.copyOf(new TreeMap<>(toMap(first)).values());
      case "lookup" -> toMap(first).getOrDefault(toText(arguments.get(1)), arguments.get(2));
      case "element" -> toList(first).get(toInteger(arguments.get(1)) % toList(first).size());
      case "contains" ->
          toList(first).stream().anyMatch(element -> Values.areEqual(element, arguments.get(1)));
      case "compact" -> toList(first).stream().filter(element -> !element.equals("")).toList();
      case "distinct" -> toList(first).stream().distinct().toList();
      case "sort" -> toList(first).stream().map(Values::toText).sorted().toList();
      case "reverse" -> toList(first).reversed();
      case "slice" ->
          toList(first).subList(toInteger(arguments.get(1)), toInteger(arguments.get(2)));
      case "coalesce" ->
          arguments.stream().filter(value -> !Values.isNull(value)).findFirst().orElseThrow();
      case "coalescelist" ->
          arguments.stream().filter(value -> !toList(value).isEmpty()).findFirst().orElseThrow();
      case "merge" -> {
        Map<String, Object> merged = new LinkedHashMap<>();
        arguments.stream()
            .filter(map -> !Values.isNull(map))
            .forEach(map -> merged.putAll(toMap(map)));
        yield merged;
      }
      case "zipmap" -> {
        Map<String, Object> zipped = new LinkedHashMap<>();
        Iterator<Object> values = toList(arguments.get(1)).iterator();
        toList(first).forEach(key -> zipped.put(toText(key), values.next()));
        yield zipped;
      }
      case "range" -> createRange(arguments);
      default -> null;
    };
  }

  private Object callOtherFunction(String name, List<Object> arguments) throws IOException {
    return switch (name) {
      case "abs" -> toNumber(arguments.getFirst()).abs();
      case "ceil" -> toNumber(arguments.getFirst()).setScale(0, RoundingMode.CEILING);
      case "floor" -> toNumber(arguments.getFirst()).setScale(0, RoundingMode.FLOOR);
      case "max" -> Collections.max(arguments.stream().map(Values::toNumber).toList());
      case "min" -> Collections.min(arguments.stream().map(Values::toNumber).toList());
      case "tonumber" -> toNumber(arguments.getFirst());
      case "parseint" ->
          BigDecimal.valueOf(Long.parseLong(toText(arguments.get(0)), toInteger(arguments.get(1))));
      case "jsonencode" -> new JsonMapper().writeValueAsString(toJava(arguments.getFirst()));
      case "yamlencode" -> new YAMLMapper().writeValueAsString(toJava(arguments.getFirst()));
      case "jsondecode" -> decode(new JsonMapper(), arguments.getFirst());
      case "yamldecode" -> decode(new YAMLMapper(), arguments.getFirst());
      case "file" -> readFile(resolvePath(arguments));
      case "fileexists" -> Files.isRegularFile(resolvePath(arguments));
      case "abspath" -> resolvePath(arguments).toAbsolutePath().normalize().toString();
      case "uuidv4" -> UUID.randomUUID().toString();
      default -> throw new IllegalArgumentException("the importer lacks this function");
    };
  }

  private Path resolvePath(List<Object> arguments) {
    return directory.resolve(toText(arguments.getFirst()));
  }

  private static String readFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("there is no file " + file);
    }
    return TextFiles.readText(file);
  }

  private static Stream<Object> flatten(Object value) {
    return value instanceof List<?> list
        ? list.stream().flatMap(HclFunctions::flatten)
        : Stream.of(value);
  }

  private static List<BigDecimal> createRange(List<Object> arguments) {
    int start = arguments.size() == 1 ? 0 : toInteger(arguments.get(0));
    int end = toInteger(arguments.get(arguments.size() == 1 ? 0 : 1));
    int step = arguments.size() == 3 ? toInteger(arguments.get(2)) : start <= end ? 1 : -1;
    List<BigDecimal> numbers = new ArrayList<>();
    for (long number = start; step < 0 ? number > end : number < end; number += step) {
      if (numbers.size() == MAX_RANGE_LENGTH) {
        throw new IllegalArgumentException("has over %d elements".formatted(MAX_RANGE_LENGTH));
      }
      numbers.add(BigDecimal.valueOf(number));
    }
    return numbers;
  }

  private static @Nullable Object toJava(Object value) {
    return switch (value) {
      case List<?> list -> list.stream().map(HclFunctions::toJava).toList();
      case Map<?, ?> _ -> {
        Map<String, @Nullable Object> sorted = new TreeMap<>();
        toMap(value).forEach((key, member) -> sorted.put(key, toJava(member)));
        yield sorted;
      }
      default -> Values.isNull(value) ? null : value;
    };
  }

  private static Object decode(ObjectMapper mapper, Object text) {
    return Values.fromJson(mapper.readTree(toText(text)));
  }
}
