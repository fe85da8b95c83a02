package dev.tiller.cli.nomad;

import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Nomad creates a task's directories, whereas Tiller creates only the parents of its files. */
final class TaskDirectories {
  private static final List<String> SHARED_DIRECTORIES =
      List.of("alloc/data", "alloc/logs", "alloc/tmp");

  private TaskDirectories() {}

  /** Adds an empty file to each of Nomad's directories that {@code job} refers to and lacks. */
  static void addPlaceholderFiles(ObjectNode job) {
    if (containsMatch(job, Pattern.compile("(TILLER_TASK_DIR\\W{1,2}|/task)/alloc\\b"))) {
      SHARED_DIRECTORIES.forEach(directory -> addPlaceholderFile(job, directory));
    }
    boolean isContainer = job.has("image");
    for (String name : List.of("local", "secrets")) {
      String reference =
          isContainer
              ? "(?<![\\w./}-])/" + name + "\\b"
              : "TILLER_TASK_DIR\\W{1,2}/" + name + "\\b|(?<![\\w./-])(\\./)?" + name + "/";
      if (containsMatch(job, Pattern.compile(reference))) {
        addPlaceholderFile(job, isContainer ? "/" + name : name);
      }
    }
  }

  private static boolean containsMatch(JsonNode node, Pattern pattern) {
    return node.isString()
        ? pattern.matcher(node.asString()).find()
        : node.valueStream().anyMatch(child -> containsMatch(child, pattern));
  }

  private static void addPlaceholderFile(ObjectNode job, String directory) {
    if (job.findValuesAsString("path").stream()
        .noneMatch(path -> (path + "/").startsWith(directory + "/"))) {
      job.withArrayProperty("files")
          .addObject()
          .put("path", directory + "/.keep")
          .put("content", "");
    }
  }
}
