package dev.tiller.cli.nomad.syntax;

import static java.util.Map.entry;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads a job in the JSON of Nomad's API, as {@code nomad job inspect} prints it, under HCL's
 * names.
 */
public final class NomadJsonReader {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  /** The fields whose name in HCL is not their own in snake case. */
  private static final Map<String, String> HCL_NAMES =
      Map.ofEntries(
          entry("TaskGroups", "group"),
          entry("Tasks", "task"),
          entry("Constraints", "constraint"),
          entry("Affinities", "affinity"),
          entry("Spreads", "spread"),
          entry("SpreadTarget", "target"),
          entry("Networks", "network"),
          entry("DynamicPorts", "port"),
          entry("ReservedPorts", "port"),
          entry("Services", "service"),
          entry("Checks", "check"),
          entry("Templates", "template"),
          entry("Artifacts", "artifact"),
          entry("Volumes", "volume"),
          entry("VolumeMounts", "volume_mount"),
          entry("Devices", "device"),
          entry("Identities", "identity"),
          entry("Actions", "action"),
          entry("RestartPolicy", "restart"),
          entry("ReschedulePolicy", "reschedule"),
          entry("ParameterizedJob", "parameterized"),
          entry("LogConfig", "logs"),
          entry("LTarget", "attribute"),
          entry("RTarget", "value"),
          entry("Operand", "operator"),
          entry("Label", "name"),
          entry("PortLabel", "port"),
          entry("MemoryMB", "memory"),
          entry("MemoryMaxMB", "memory_max"),
          entry("MBits", "mbits"),
          entry("SizeMB", "size"),
          entry("SourcePath", "source"),
          entry("DestPath", "destination"),
          entry("EmbeddedTmpl", "data"),
          entry("LeftDelim", "left_delimiter"),
          entry("RightDelim", "right_delimiter"),
          entry("Envvars", "env"),
          entry("GetterSource", "source"),
          entry("GetterOptions", "options"),
          entry("GetterHeaders", "headers"),
          entry("GetterMode", "mode"),
          entry("RelativeDest", "destination"),
          entry("Spec", "cron"),
          entry("Specs", "crons"));

  /** Objects whose keys are the user's or a driver's. */
  private static final Set<String> VERBATIM_FIELDS =
      Set.of("Config", "Env", "Meta", "GetterOptions", "GetterHeaders", "Header");

  /** Objects that have an effect even if they are empty. */
  private static final Set<String> FEATURE_FIELDS =
      Set.of("ParameterizedJob", "Periodic", "Vault", "Connect");

  /** What the servers record about a job, which is no part of its definition. */
  private static final Set<String> STATUS_FIELDS =
      Set.of(
          "Status",
          "StatusDescription",
          "Stable",
          "Version",
          "SubmitTime",
          "CreateIndex",
          "ModifyIndex",
          "JobModifyIndex",
          "NomadTokenID",
          "SpecType",
          "VersionTag");

  private final Map<JsonPointer, Integer> linesByPath = new HashMap<>();

  private NomadJsonReader() {}

  /** Returns a block whose only child is the job. */
  public static Block readFile(String text) {
    var reader = new NomadJsonReader();
    var mapper = new JsonMapper();
    try (JsonParser parser = mapper.createParser(text)) {
      while (parser.nextToken() != null) {
        reader.linesByPath.putIfAbsent(
            parser.streamReadContext().pathAsPointer(), parser.currentTokenLocation().getLineNr());
      }
      JsonNode document = mapper.readTree(text);
      JsonPointer path = JsonPointer.compile(document.has("Job") ? "/Job" : "");
      if (!document.at(path).has("TaskGroups")) {
        throw new SourceException(
            1, "expected a job with TaskGroups, as `nomad job run -output` prints it");
      }
      var root = new Block("file", "", 1);
      root.addBlock(reader.readBlock("job", document.at(path), path));
      return root;
    } catch (JacksonException invalid) {
      throw createSyntaxError(invalid);
    }
  }

  static SourceException createSyntaxError(JacksonException invalid) {
    return new SourceException(
        invalid.getLocation() == null ? 1 : invalid.getLocation().getLineNr(),
        "invalid JSON: " + invalid.getOriginalMessage());
  }

  private Block readBlock(String type, JsonNode object, JsonPointer path) {
    var block = new Block(type, "", getLine(path));
    // In HCL it is a label, which needs no reading.
    var _ = block.findText("name");
    object.forEachEntry((field, value) -> {
      JsonPointer fieldPath = path.appendProperty(field);
      String name = type.equals("port") && field.equals("Value") ? "static" : getHclName(field);
      if (STATUS_FIELDS.contains(field)
          || (value.isObject() && isZero(value) && !FEATURE_FIELDS.contains(field))) {
        return;
      } else if (VERBATIM_FIELDS.contains(field) && value.isObject()) {
        var child = new Block(name, "", getLine(fieldPath));
        value.forEachEntry((key, member) ->
            child.addAttribute(
                key, Values.fromJson(member), getLine(fieldPath.appendProperty(key))));
        block.addBlock(child);
      } else if (field.equals("Volumes")) {
        value.forEachEntry((key, volume) ->
            block.addBlock(readBlock(name, volume, fieldPath.appendProperty(key))));
      } else if (value.isObject()) {
        block.addBlock(readBlock(name, value, fieldPath));
      } else if (value.path(0).isObject()) {
        for (int index = 0; index < value.size(); index++) {
          block.addBlock(readBlock(name, value.get(index), fieldPath.appendIndex(index)));
        }
      } else if (!value.isArray() || !value.isEmpty()) {
        block.addAttribute(name, Values.fromJson(value), getLine(fieldPath));
      }
    });
    return block;
  }

  private static boolean isZero(JsonNode value) {
    return value.isEmpty() || value.valueStream().allMatch(JsonNode::isNull);
  }

  private static String getHclName(String field) {
    return HCL_NAMES.getOrDefault(
        field, Ascii.toLowerCase(WORD_BOUNDARY.matcher(field).replaceAll("_")));
  }

  private int getLine(JsonPointer path) {
    return linesByPath.getOrDefault(path, 1);
  }
}
