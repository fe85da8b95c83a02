package dev.tiller.client.jobfile;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the jobs of a YAML or JSON file. It checks syntax, field names and types; the server checks
 * the values. Each method throws {@link JobFileException} for an invalid file.
 */
public final class JobFileReader {
  public static final int MAX_FILE_BYTES = 8 << 20;

  /** JSON starts with a quoted field name. The YAML parser rejects its tabs and its comments. */
  private static final Pattern JSON_START =
      Pattern.compile("(?:[\\s\\[]++|//.*+){0,200}+\\{(?:\\s++|//.*+){0,200}+\"");

  private static final Pattern DOCUMENT_SEPARATOR = Pattern.compile("---(?<![^\\r\\n]---)(?!\\S)");

  private static final ObjectReader DEFINITION_READER =
      ApiJson.createStrictReader(JobDefinition.class);

  private static final int MAX_FAILURE_COUNT = 20;

  private JobFileReader() {}

  public static boolean hasJobFileExtension(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return name.endsWith(".yaml") || name.endsWith(".yml") || name.endsWith(".json");
  }

  public static List<JobFileEntry> readJobs(Path file) throws IOException {
    return readJobs(file, UnaryOperator.identity());
  }

  /**
   * Passes the tree of each job, whose scalars are strings or null, through {@code preprocessor}.
   * That may throw an {@link InvalidFieldException}, which is reported with the field's line.
   */
  public static List<JobFileEntry> readJobs(Path file, UnaryOperator<JsonNode> preprocessor)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readJobs(input, file.toString(), preprocessor);
    }
  }

  /** Reads {@code input} to its end. Error messages start with {@code sourceName}. */
  public static List<JobFileEntry> readJobs(InputStream input, String sourceName)
      throws IOException {
    return readJobs(input, sourceName, UnaryOperator.identity());
  }

  public static List<JobFileEntry> readJobs(
      InputStream input, String sourceName, UnaryOperator<JsonNode> preprocessor)
      throws IOException {
    return parseJobs(input.readNBytes(MAX_FILE_BYTES + 1), sourceName, preprocessor);
  }

  public static List<JobFileEntry> parseJobs(byte[] content, String sourceName) {
    return parseJobs(content, sourceName, UnaryOperator.identity());
  }

  public static List<JobFileEntry> parseJobs(
      byte[] content, String sourceName, UnaryOperator<JsonNode> preprocessor) {
    String text = decodeText(content, sourceName);
    List<SourceDocument> documents =
        parseDocuments(text, sourceName).stream().flatMap(JobFileReader::removeExtensions).toList();
    if (documents.isEmpty()) {
      throw new JobFileException(sourceName, 0, "the file defines no job");
    }
    Map<String, JobFileEntry> entries = new LinkedHashMap<>();
    for (JobFileEntry entry : bindJobs(documents, sourceName, preprocessor)) {
      JobFileEntry earlier = entries.putIfAbsent(entry.formatQualifiedName(), entry);
      if (earlier != null) {
        throw new JobFileException(
            sourceName,
            JobFileEntry.findLine(entry.fieldLines(), "name"),
            "name: job %s is already defined at %s"
                .formatted(quoteValue(entry.name()), earlier.locateField("name")));
      }
    }
    return List.copyOf(entries.values());
  }

  /** Drops the top-level "x-" fields, which hold anchors, and a document that has only those. */
  private static Stream<SourceDocument> removeExtensions(SourceDocument document) {
    if (!(document.tree() instanceof ObjectNode job) || job.isEmpty()) {
      return Stream.of(document);
    }
    // An alias may share the node.
    ObjectNode fields = job.objectNode().setAll(job);
    fields.remove(job.propertyNames().stream().filter(name -> name.startsWith("x-")).toList());
    return fields.isEmpty()
        ? Stream.empty()
        : Stream.of(new SourceDocument(fields, document.fieldLines()));
  }

  /** Selects the parser for each document. The YAML ones share a parser, and so their anchors. */
  static List<SourceDocument> parseDocuments(String text, String sourceName) {
    String[] parts = DOCUMENT_SEPARATOR.splitWithDelimiters(text, -1);
    if (parts.length == 1 && JSON_START.matcher(text).lookingAt()) {
      return JsonSource.parseDocuments(text, sourceName);
    }
    List<SourceDocument> documents = new ArrayList<>();
    var yaml = new StringBuilder();
    int lineCount = 0;
    for (String part : parts) {
      int lineOffset = lineCount;
      lineCount += (int) (part + " ").lines().count() - 1;
      List<SourceDocument> json = parseIfJson(part, sourceName);
      json.forEach(document -> document.fieldLines().replaceAll((_, line) -> line + lineOffset));
      documents.addAll(json);
      yaml.append(json.isEmpty() ? part : "\n".repeat(lineCount - lineOffset));
    }
    documents.addAll(YamlSource.parseDocuments(yaml.toString(), sourceName));
    documents.sort(Comparator.comparing(document -> document.fieldLines().getOrDefault("", 0)));
    return documents;
  }

  /** Returns an empty list unless {@code text} is JSON. YAML's flow style can start like JSON. */
  private static List<SourceDocument> parseIfJson(String text, String sourceName) {
    try {
      return JSON_START.matcher(text).lookingAt()
          ? JsonSource.parseDocuments(text, sourceName)
          : List.of();
    } catch (JobFileException _) {
      return List.of();
    }
  }

  private static String decodeText(byte[] content, String sourceName) {
    if (content.length > MAX_FILE_BYTES) {
      throw new JobFileException(
          sourceName, 0, "the file exceeds %d bytes".formatted(MAX_FILE_BYTES));
    }
    try {
      return TextFiles.decodeText(content);
    } catch (IOException failure) {
      throw new JobFileException(sourceName, 0, "the file is not valid UTF-8; save it as UTF-8");
    }
  }

  /** Reports the problems of several documents at once. */
  private static List<JobFileEntry> bindJobs(
      List<SourceDocument> documents, String sourceName, UnaryOperator<JsonNode> preprocessor) {
    List<JobFileEntry> entries = new ArrayList<>(documents.size());
    List<JobFileException> failures = new ArrayList<>();
    for (int index = 0; index < documents.size() && failures.size() < MAX_FAILURE_COUNT; index++) {
      try {
        entries.add(bindJob(documents.get(index), sourceName, preprocessor));
      } catch (JobFileException failure) {
        failures.add(failure);
      }
    }
    if (!failures.isEmpty()) {
      throw new JobFileException(failures);
    }
    return entries;
  }

  private static JobFileEntry bindJob(
      SourceDocument document, String sourceName, UnaryOperator<JsonNode> preprocessor) {
    InvalidFieldException invalid;
    try {
      JobDefinition definition = DEFINITION_READER.readValue(preprocessor.apply(document.tree()));
      if (definition == null || definition.name() == null) {
        invalid = new InvalidFieldException("name", "is required");
      } else if (document.tree().path("count").isNull()) {
        // An unset template variable must not scale a job down to the default.
        invalid = new InvalidFieldException("count", "has no value; set it or remove it");
      } else {
        return new JobFileEntry(definition.name(), definition, sourceName, document.fieldLines());
      }
    } catch (JacksonException failure) {
      invalid = InvalidFieldException.from(failure);
    } catch (InvalidFieldException failure) {
      invalid = failure;
    }
    List<JobFileException> failures = new ArrayList<>();
    for (Throwable cause : ArrayUtils.addFirst(invalid.getSuppressed(), invalid)) {
      if (cause instanceof InvalidFieldException field) {
        int line = JobFileEntry.findLine(document.fieldLines(), field.getField());
        failures.add(new JobFileException(sourceName, line, String.valueOf(field.getMessage())));
      }
    }
    throw new JobFileException(failures);
  }
}
