package dev.tiller.server.http.views;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Variable;
import java.util.List;
import java.util.Set;

/**
 * Whether a token sees the values of jobs' variables, their files, their artifacts' URLs and {@link
 * TaskText}.
 */
public enum Visibility {
  FULL,
  REDACTED;

  public static final String PLACEHOLDER = "<redacted>";

  private static final Set<FieldDescriptor> VALUE_FIELDS =
      Set.of(
          Variable.getDescriptor().findFieldByNumber(Variable.VALUE_FIELD_NUMBER),
          Artifact.getDescriptor().findFieldByNumber(Artifact.URL_FIELD_NUMBER),
          InlineFile.getDescriptor().findFieldByNumber(InlineFile.CONTENT_FIELD_NUMBER));

  /** No submitted value has a NUL character. */
  private static final String UNEQUAL_VALUE = "\0";

  public static Visibility forToken(Token token) {
    return token.getRole() == Token.Role.DEPLOY || token.getRole() == Token.Role.ADMIN
        ? FULL
        : REDACTED;
  }

  public JobSpec filterSpec(JobSpec spec) {
    return this == FULL ? spec : (JobSpec) replaceValues(spec, PLACEHOLDER);
  }

  /**
   * Returns the spec to plan for a submitted one. If the plan depended on whether a value equals
   * the stored one, it would confirm a guess, so every value counts as changed.
   */
  public JobSpec filterPlannedSpec(JobSpec spec) {
    return this == FULL ? spec : (JobSpec) replaceValues(spec, UNEQUAL_VALUE);
  }

  /**
   * Visits every nested message, so that it covers variables and files wherever a spec has them.
   */
  private static Message replaceValues(Message message, String replacement) {
    Message.Builder builder = message.toBuilder();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (VALUE_FIELDS.contains(field)) {
        builder.setField(field, replacement);
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && field.isRepeated()) {
        List<?> elements = (List<?>) message.getField(field);
        builder.setField(
            field,
            elements.stream()
                .map(element -> replaceValues((Message) element, replacement))
                .toList());
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && message.hasField(field)) {
        builder.setField(field, replaceValues((Message) message.getField(field), replacement));
      }
    }
    return builder.build();
  }
}
