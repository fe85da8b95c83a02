package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Nomad creates a task's directories, whereas Tiller creates only the parents of its files. */
final class TaskDirectories {
  private static final List<String> SHARED_DIRECTORIES =
      List.of("alloc/data", "alloc/logs", "alloc/tmp");

  /** Group 1 is what precedes the name of one of Nomad's directories, which is group 2. */
  private static final Pattern LITERAL_PATH =
      Pattern.compile(
          "(?<![\\w./}-])(?:file://)?(/|\\.\\./|(?:\\./)?(?=\\w+/))(alloc|local|secrets)(?![\\w.-])");

  private TaskDirectories() {}

  /** Reports the paths in {@code text} that lead to a directory of {@code task} only in Nomad. */
  static void reportLiteralPaths(Block task, String text, int line, Findings findings) {
    boolean isContainer = NomadGroup.isContainer(task);
    boolean hasOwnRoot = !List.of("raw_exec", "exec2").contains(task.getText("driver", ""));
    for (MatchResult path : LITERAL_PATH.matcher(text).results().toList()) {
      boolean isShared = path.group(2).equals("alloc");
      boolean isAbsolute = path.group(1).equals("/");
      if (isAbsolute
          ? hasOwnRoot && (isShared || !isContainer)
          : isShared && path.group(1).equals("../")) {
        findings.addUnsupported(
            line,
            "the path %s: that directory is ${TILLER_TASK_DIR}/%s",
            path.group(),
            path.group(2));
      } else if (!isAbsolute && isContainer && !isShared) {
        findings.addNote(
            line,
            "if %s/ is a path, write /%s/: a container's default working directory is /task",
            path.group(),
            path.group(2));
      }
    }
  }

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
