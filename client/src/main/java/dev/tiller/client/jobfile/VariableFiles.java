package dev.tiller.client.jobfile;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads the values of variables: a mapping from a file named *.yaml, *.yml or *.json, and lines of
 * NAME=VALUE from any other. An invalid file causes a {@link JobFileException}.
 */
public final class VariableFiles {
  public static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_.-]*");

  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?:export\\s+)?(" + NAME + ")\\s*=(.*)", Pattern.DOTALL);
  private static final Pattern QUOTED_VALUE =
      Pattern.compile("\\s*(?:'([^']*)'|\"([^\"\\\\]*)\")\\s*(?:#.*)?", Pattern.DOTALL);
  private static final Pattern COMMENT = Pattern.compile("\\s#.*", Pattern.DOTALL);

  private VariableFiles() {}

  public static Map<String, String> readVariables(Path file) throws IOException {
    String text = TextFiles.readText(file);
    String sourceName = file.toString();
    return JobFileReader.hasJobFileExtension(file)
        ? parseMapping(text, sourceName)
        : parseAssignments(text, sourceName);
  }

  private static Map<String, String> parseMapping(String text, String sourceName) {
    Map<String, String> values = new LinkedHashMap<>();
    List<SourceDocument> documents = JobFileReader.parseDocuments(text, sourceName);
    for (SourceDocument document : documents) {
      if (documents.size() > 1 || !document.tree().isObject()) {
        throw new JobFileException(
            sourceName,
            JobFileEntry.findLine(documents.getLast().fieldLines(), ""),
            "expected one mapping of NAME: VALUE; name a file of NAME=VALUE lines *.env");
      }
      for (Map.Entry<String, JsonNode> field : document.tree().properties()) {
        String problem = findProblem(field.getKey(), field.getValue());
        if (problem != null) {
          String path = InvalidFieldException.appendField("", field.getKey());
          throw new JobFileException(
              sourceName,
              JobFileEntry.findLine(document.fieldLines(), path),
              "variable %s %s".formatted(quoteValue(field.getKey()), problem));
        }
        values.put(field.getKey(), field.getValue().asString());
      }
    }
    return values;
  }

  private static @Nullable String findProblem(String name, JsonNode value) {
    if (!NAME.matcher(name).matches()) {
      return "must have only letters, digits, '_', '.' and '-', and start with a letter or '_'";
    } else if (value.isNull()) {
      return "has no value; write \"\" for an empty string";
    }
    return value.isString() ? null : "must be text or a number, not a list or a mapping";
  }

  private static Map<String, String> parseAssignments(String text, String sourceName) {
    Map<String, String> values = new LinkedHashMap<>();
    int lineNumber = 0;
    for (String line : text.lines().map(String::strip).toList()) {
      lineNumber++;
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher assignment = ASSIGNMENT.matcher(line);
      if (!assignment.matches()) {
        throw new JobFileException(
            sourceName,
            lineNumber,
            "expected NAME=VALUE; a file of YAML or JSON must be named *.yaml, *.yml or *.json");
      }
      String name = assignment.group(1);
      String value = parseValue(assignment.group(2));
      if (value == null) {
        throw new JobFileException(
            sourceName,
            lineNumber,
            "the quoted value of %s must end on its line, and may have backslashes only in single quotes"
                .formatted(name));
      } else if (values.put(name, value) != null) {
        throw new JobFileException(
            sourceName, lineNumber, "variable %s is set twice".formatted(name));
      }
    }
    return values;
  }

  /** Returns null for the quoted forms on which the readers of such files disagree. */
  private static @Nullable String parseValue(String text) {
    Matcher quoted = QUOTED_VALUE.matcher(text);
    if (quoted.matches()) {
      return quoted.group(1) != null ? quoted.group(1) : quoted.group(2);
    }
    String value = COMMENT.matcher(text).replaceFirst("").strip();
    return value.startsWith("'") || value.startsWith("\"") ? null : value;
  }
}
