package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendField;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Label;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a job's labels. No key or value has a character that a {@link LabelSelector} uses. */
public final class Labels {
  static final int MAX_LABEL_COUNT = 32;
  static final String KEY = "[A-Za-z0-9][A-Za-z0-9._/-]{0,127}";
  static final String VALUE = "[A-Za-z0-9._/:@+-]{1,128}";

  private static final Pattern KEY_PATTERN = Pattern.compile(KEY);
  private static final Pattern VALUE_PATTERN = Pattern.compile(VALUE);

  private Labels() {}

  /** Returns the labels in the order of their keys. */
  static List<Label> parseLabels(@Nullable Map<String, String> labels) {
    if (labels == null) {
      return List.of();
    }
    Fields.requireSize("labels", labels.size(), MAX_LABEL_COUNT);
    return labels.keySet().stream().sorted().map(key -> parseLabel(key, labels.get(key))).toList();
  }

  public static boolean isValid(String key, String value) {
    return KEY_PATTERN.matcher(key).matches() && VALUE_PATTERN.matcher(value).matches();
  }

  private static Label parseLabel(String key, @Nullable String value) {
    String field = appendField("labels", key);
    return Label.newBuilder()
        .setKey(
            Fields.requireMatch(
                field,
                key,
                KEY_PATTERN,
                "a key of 1 to 128 letters, digits, '.', '_', '/' or '-', starting with a letter or digit"))
        .setValue(
            Fields.requireMatch(
                field,
                value,
                VALUE_PATTERN,
                "a value of 1 to 128 letters, digits, '.', '_', '/', ':', '@', '+' or '-'"))
        .build();
  }

  /** Returns null if {@code spec} has no label. */
  public static @Nullable Map<String, String> formatLabels(JobSpec spec) {
    if (spec.getLabelsCount() == 0) {
      return null;
    }
    Map<String, String> labels = new LinkedHashMap<>();
    spec.getLabelsList().forEach(label -> labels.put(label.getKey(), label.getValue()));
    return labels;
  }
}
