package dev.tiller.worker.supervisor.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the files of the Container Device Interface, in which vendors say what a device needs. */
final class CdiSpecs {
  private static final Logger logger = LoggerFactory.getLogger(CdiSpecs.class);
  private static final String EDITS = "containerEdits";

  private CdiSpecs() {}

  /**
   * Returns the "containerEdits" of the CDI device of each of {@code nodes}, after those of its
   * file. That device is the one with the fewest nodes among those that have the node, and so not
   * the one that stands for all.
   */
  static List<JsonNode> findEdits(List<String> directories, List<Path> nodes) throws IOException {
    List<JsonNode> specs = readSpecs(directories);
    Set<JsonNode> edits = new LinkedHashSet<>();
    for (Path node : nodes) {
      List<JsonNode> chosenEdits = List.of();
      int leastNodeCount = Integer.MAX_VALUE;
      for (JsonNode spec : specs) {
        for (JsonNode device : spec.path("devices")) {
          JsonNode deviceNodes = device.path(EDITS).path("deviceNodes");
          if (deviceNodes.size() <= leastNodeCount
              && deviceNodes.valueStream().map(CdiSpecs::getHostPath).anyMatch(node::equals)) {
            leastNodeCount = deviceNodes.size();
            chosenEdits = List.of(spec.path(EDITS), device.path(EDITS));
          }
        }
      }
      edits.addAll(chosenEdits);
    }
    return List.copyOf(edits);
  }

  /** {@code deviceNode} is an element of "deviceNodes". */
  static Path getHostPath(JsonNode deviceNode) {
    String path = deviceNode.path("hostPath").asString("");
    Path node = Path.of(path.isEmpty() ? deviceNode.path("path").asString("") : path);
    try {
      return node.toRealPath();
    } catch (IOException _) {
      // Only a container that needs the missing node fails.
      return node;
    }
  }

  private static List<JsonNode> readSpecs(List<String> directories) throws IOException {
    List<JsonNode> specs = new ArrayList<>();
    for (Path directory : directories.stream().map(Path::of).filter(Files::isDirectory).toList()) {
      try (Stream<Path> files = Files.list(directory)) {
        files.sorted().forEach(file -> addSpec(file, specs));
      }
    }
    return specs;
  }

  /** One vendor's invalid file must not keep the devices of the others from working. */
  private static void addSpec(Path file, List<JsonNode> specs) {
    try {
      if (file.toString().endsWith(".json")) {
        specs.add(JsonMapper.shared().readTree(file));
      } else if (file.toString().endsWith(".yaml")) {
        var loader = new Load(LoadSettings.builder().build());
        specs.add(JsonMapper.shared().valueToTree(loader.loadFromString(Files.readString(file))));
      }
    } catch (IOException | JacksonException | YamlEngineException e) {
      logger.warn("the CDI file {} is ignored: {}", file, e.getMessage());
    }
  }
}
