package dev.tiller.client.jobfile;

import dev.tiller.client.model.JobDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One job of a job file. {@code fieldLines} maps each field's path to its line, from 1. */
public record JobFileEntry(
    String name, JobDefinition definition, String sourceName, Map<String, Integer> fieldLines) {

  /** Returns "NAMESPACE/NAME", or the name alone if the job selects no namespace. */
  public String formatQualifiedName() {
    return definition.namespace() == null ? name : definition.namespace() + "/" + name;
  }

  /** Returns "SOURCE:LINE" for the {@code field} of a problem that the server reported. */
  public String locateField(@Nullable String field) {
    return sourceName + ":" + findLine(fieldLines, field == null ? "" : field);
  }

  /** Returns the line of {@code path}, or that of its nearest ancestor if the file omits it. */
  static int findLine(Map<String, Integer> fieldLines, String path) {
    String ancestor = path;
    while (!ancestor.isEmpty() && !fieldLines.containsKey(ancestor)) {
      int end = Math.max(ancestor.lastIndexOf('.'), ancestor.lastIndexOf('['));
      ancestor = ancestor.substring(0, Math.max(0, end));
    }
    return fieldLines.getOrDefault(ancestor, 0);
  }
}
