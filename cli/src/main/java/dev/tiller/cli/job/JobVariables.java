package dev.tiller.cli.job;

import static dev.tiller.client.json.InvalidFieldException.appendField;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;

import dev.tiller.client.jobfile.VariableFiles;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.worker.supervisor.process.ShellScripts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces $(var.NAME) in the strings of a parsed job, so that no value can change its structure.
 * Where Tiller or a shell would later interpret a value, it is escaped or refused.
 */
public final class JobVariables implements UnaryOperator<JsonNode> {
  private static final String MARKER = "$(var.";
  private static final Pattern REFERENCE =
      Pattern.compile("(\\$?)\\$\\(var\\.(?:(" + VariableFiles.NAME + ")\\))?");
  private static final Pattern TASK_REFERENCE = Pattern.compile("\\$\\{[A-Za-z_][A-Za-z0-9_]*}");
  private static final Pattern OPENING_BRACES = Pattern.compile("\\{+");

  /** No shell and no usual delimiter of a template gives these characters a meaning. */
  private static final Pattern INERT_VALUE = Pattern.compile("[\\p{L}\\p{N}_@+=:,./-]*");

  private static final Set<String> COMMAND_FIELDS = Set.of("command", "args");

  /** What interprets a string after this class. */
  private enum Syntax {
    NONE,
    ARGUMENT,
    SCRIPT,
    ENV_FILE,
    TEMPLATE
  }

  private final Map<String, String> values;

  JobVariables(Map<String, String> values) {
    this.values = values;
  }

  /** Returns the variables to which the bytes of a file visibly refer. */
  public JobVariables selectNamedIn(byte[] content) {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    Map<String, String> selected = new TreeMap<>();
    for (int index = text.indexOf(MARKER); index >= 0; index = text.indexOf(MARKER, index + 1)) {
      Matcher name =
          VariableFiles.NAME.matcher(text).region(index + MARKER.length(), text.length());
      if (name.lookingAt() && values.containsKey(name.group())) {
        selected.put(name.group(), values.get(name.group()));
      }
    }
    return new JobVariables(selected);
  }

  /** Returns a text that differs for different names or values. */
  public String encodeValues() {
    var text = new StringBuilder();
    values.forEach((name, value) ->
        text.append(name).append('=').append(value.length()).append(':').append(value));
    return text.toString();
  }

  /**
   * Leaves {@code job} unchanged, since YAML aliases share its nodes.
   *
   * @throws InvalidFieldException for the first reference that has no usable value. The first
   *     reference to each further missing variable is among its suppressed exceptions
   */
  @Override
  public JsonNode apply(JsonNode job) {
    try {
      return replaceNode(job, "", Syntax.NONE);
    } catch (InvalidFieldException failure) {
      Map<String, String> pathsByName = new LinkedHashMap<>();
      findMissingVariables(job, "", pathsByName);
      pathsByName.forEach((name, path) -> {
        InvalidFieldException missing = createMissingError(name, path);
        if (!Objects.equals(missing.getMessage(), failure.getMessage())) {
          failure.addSuppressed(missing);
        }
      });
      throw failure;
    }
  }

  private void findMissingVariables(JsonNode node, String path, Map<String, String> pathsByName) {
    if (node.isString()) {
      REFERENCE
          .matcher(node.asString())
          .results()
          .filter(reference -> reference.group(1).isEmpty() && reference.group(2) != null)
          .filter(reference -> !values.containsKey(reference.group(2)))
          .forEach(reference -> pathsByName.putIfAbsent(reference.group(2), path));
    } else if (node.isArray()) {
      for (int index = 0; index < node.size(); index++) {
        findMissingVariables(node.get(index), appendIndex(path, index), pathsByName);
      }
    } else {
      node.forEachEntry(
          (name, child) -> findMissingVariables(child, appendField(path, name), pathsByName));
    }
  }

  private static InvalidFieldException createMissingError(String name, String path) {
    return new InvalidFieldException(
        path, "variable %s has no value; set it with --var or --var-file".formatted(name));
  }

  private static boolean hasReference(JsonNode node) {
    if (node.isString()) {
      return node.asString().contains(MARKER);
    }
    for (JsonNode child : node) {
      if (hasReference(child)) {
        return true;
      }
    }
    return false;
  }

  private JsonNode replaceNode(JsonNode node, String path, Syntax syntax) {
    if (!hasReference(node)) {
      return node;
    } else if (node.isString()) {
      return JsonNodeFactory.instance.stringNode(replaceText(node.asString(), path, syntax));
    } else if (node.isArray()) {
      return replaceElements(node, path, syntax, new BitSet());
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    node.forEachEntry((name, child) -> {
      String childPath = appendField(path, name);
      Syntax childSyntax = getSyntax(node, path, name);
      object.set(
          name,
          childSyntax == Syntax.ARGUMENT && child.isArray() && hasReference(child)
              ? replaceElements(child, childPath, childSyntax, findScripts(node, path, name))
              : replaceNode(child, childPath, childSyntax));
    });
    return object;
  }

  private JsonNode replaceElements(JsonNode node, String path, Syntax syntax, BitSet scripts) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    for (JsonNode element : node) {
      Syntax elementSyntax = scripts.get(array.size()) ? Syntax.SCRIPT : syntax;
      array.add(replaceNode(element, appendIndex(path, array.size()), elementSyntax));
    }
    return array;
  }

  /** A variable of the task may have the name of one of these fields. */
  private static Syntax getSyntax(JsonNode parent, String parentPath, String name) {
    JsonNode value = parent.path(name);
    // A worker expands ${NAME} in the values of env as it does in arguments.
    if ((COMMAND_FIELDS.contains(name) && value.isArray())
        || (value.isString() && (parentPath.equals("env") || parentPath.endsWith("].env")))) {
      return Syntax.ARGUMENT;
    } else if (parentPath.startsWith("files[")
        && parent.has("env")
        && !"false".equalsIgnoreCase(parent.path("env").asString(""))
        && (name.equals("template") || name.equals("content"))) {
      return Syntax.ENV_FILE;
    }
    return name.equals("template") && parentPath.startsWith("files[")
        ? Syntax.TEMPLATE
        : Syntax.NONE;
  }

  /** Returns indexes in the field {@code name}. The shell of a script in args can be in command. */
  private BitSet findScripts(JsonNode parent, String parentPath, String name) {
    List<String> arguments = new ArrayList<>();
    for (String field : name.equals("args") ? List.of("command", "args") : List.of(name)) {
      int index = 0;
      for (JsonNode argument : parent.path(field)) {
        String text = argument.isString() ? argument.asString() : "";
        arguments.add(
            replaceText(text, appendIndex(appendField(parentPath, field), index++), Syntax.NONE));
      }
    }
    return ShellScripts.findScripts(arguments, arguments)
        .get(arguments.size() - parent.path(name).size(), arguments.size());
  }

  private String replaceText(String text, String path, Syntax syntax) {
    return REFERENCE
        .matcher(text)
        .replaceAll(reference ->
            Matcher.quoteReplacement(
                reference.group(1).isEmpty()
                    ? formatValue(reference.group(2), text, path, syntax)
                    : reference.group().substring(1)));
  }

  private String formatValue(@Nullable String name, String text, String path, Syntax syntax) {
    if (name == null) {
      throw new InvalidFieldException(
          path, "expected $(var.NAME); write $$(var. for the text $(var.");
    }
    String value = values.get(name);
    if (value == null) {
      throw createMissingError(name, path);
    } else if (syntax == Syntax.NONE || INERT_VALUE.matcher(value).matches()) {
      return value;
    } else if (syntax == Syntax.ARGUMENT) {
      return TASK_REFERENCE.matcher(value).replaceAll("\\$$0");
    } else if (syntax == Syntax.TEMPLATE && !text.contains("{{=")) {
      return OPENING_BRACES.matcher(value).replaceAll("{{=<% %>=}}$0<%={{ }}=%>");
    } else if (syntax == Syntax.ENV_FILE) {
      throw new InvalidFieldException(
          path,
          "the value of variable %s has characters that an env file would interpret; put it in the job's env"
              .formatted(name));
    }
    throw new InvalidFieldException(
        path,
        syntax == Syntax.SCRIPT
            ? "the value of variable %s has characters that this shell script would interpret; put it in env, and use that in the script"
                .formatted(name)
            : "the value of variable %s has characters that may be this template's own delimiters; put it in env or in another file"
                .formatted(name));
  }
}
