package dev.tiller.worker.supervisor;

import dev.tiller.core.model.Artifact;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Builds the commands that put artifacts in a task's directory. They run in a sandbox as the task's
 * user, so an archive can do nothing that the task itself could not.
 */
final class TaskArtifacts {
  private static final Pattern TAR_NAME = Pattern.compile(".*\\.(tar(\\.\\w+)?|tgz|tbz2?|txz)");

  // $0 is the downloaded file, and $1 the target. An existing file, such as an inline one, is kept.
  private static final String TAR_SCRIPT =
      "mkdir -p -- \"$1\" && exec tar --extract --skip-old-files --no-same-owner --file \"$0\" --directory \"$1\"";
  private static final String ZIP_SCRIPT =
      "mkdir -p -- \"$1\" && exec unzip -q -n \"$0\" -d \"$1\"";
  private static final String FILE_SCRIPT =
      "[ -e \"$1\" ] || exec install -D -T -m 755 \"$0\" \"$1\"";

  private TaskArtifacts() {}

  static TaskCommand createCommand(int index, Artifact artifact, Path downloadedFile) {
    String fileName = TaskDownloads.getFileName(artifact);
    String lowerCaseName = fileName.toLowerCase(Locale.ROOT);
    String target = "./" + artifact.getPath();
    String script = FILE_SCRIPT;
    if (TAR_NAME.matcher(lowerCaseName).matches()) {
      script = TAR_SCRIPT;
    } else if (lowerCaseName.endsWith(".zip")) {
      script = ZIP_SCRIPT;
    } else if (target.endsWith("/")) {
      target += fileName;
    }
    return new TaskCommand(
        TaskCommand.Role.ARTIFACT,
        Integer.toString(index),
        "",
        "",
        List.of("/bin/sh", "-c", "umask 022; " + script, downloadedFile.toString(), target),
        List.of());
  }
}
