package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendField;

import com.google.common.base.Strings;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.IdentityRequest;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.SigningKeys;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.server.templates.FileTemplate;
import dev.tiller.server.templates.TemplateValidator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Parses a job's {@code secrets}, and the content or template of its {@code files}. */
final class InputParser {
  private static final List<String> CHANGE_ACTIONS =
      List.of(
          FileTemplate.RESTART_ACTION,
          "none",
          "SIGHUP",
          "SIGINT",
          "SIGQUIT",
          "SIGUSR1",
          "SIGUSR2",
          "SIGTERM");

  private InputParser() {}

  static List<SecretVariable> parseSecrets(JobDefinition job) {
    Map<String, String> env = Objects.requireNonNullElse(job.env(), Map.of());
    List<SecretVariable> secrets = new ArrayList<>();
    for (Variable variable : TaskTemplateParser.parseVariables("secrets", job.secrets())) {
      String field = appendField("secrets", variable.getName());
      if (env.containsKey(variable.getName())) {
        throw new InvalidFieldException(field, "is also set in env");
      }
      secrets.add(
          SecretVariable.newBuilder()
              .setName(variable.getName())
              .setSecretName(Fields.parseName(field, variable.getValue()))
              .build());
    }
    return secrets;
  }

  /** Returns the file without its path and mode. */
  static InlineFile.Builder parseContent(
      String field, JobDefinition.InlineFile file, boolean batch) {
    if (file.identity() != null) {
      return parseIdentity(field, file, file.identity());
    } else if (file.template() == null) {
      Fields.requireAbsent(field + ".on_change", file.onChange(), "requires a template");
      return InlineFile.newBuilder()
          .setContentBytes(
              Fields.encodeText(field + ".content", file.content(), JobSpecParser.MAX_SPEC_BYTES));
    }
    Fields.requireAbsent(field + ".content", file.content(), "cannot be combined with a template");
    String text =
        Fields.parseText(field + ".template", file.template(), JobSpecParser.MAX_SPEC_BYTES);
    FileTemplate template;
    try {
      template = TemplateValidator.parseTemplate(text);
      template.getSecretNames().forEach(name -> Fields.parseName("secrets", name));
      template.getServiceNames().forEach(name -> Fields.parseName("services", name));
    } catch (IllegalArgumentException | InvalidFieldException invalid) {
      throw new InvalidFieldException(field + ".template", String.valueOf(invalid.getMessage()));
    }
    String action =
        parseAction(
            field + ".on_change",
            Objects.requireNonNullElse(
                file.onChange(), batch ? "none" : FileTemplate.RESTART_ACTION));
    if (batch && action.equals(FileTemplate.RESTART_ACTION)) {
      throw new InvalidFieldException(field + ".on_change", "cannot be restart in a batch job");
    }
    if (!template.getExportSections().isEmpty() && action.equals(FileTemplate.RESTART_ACTION)) {
      throw new InvalidFieldException(
          field + ".on_change",
          "must be a signal or none in a template that lists exports, or every deployment of"
              + " another namespace would restart this job");
    }
    return InlineFile.newBuilder()
        .setTemplate(true)
        .setContent(text)
        .setOnChange(action)
        .setReadsVariables(!template.getVariableNames().isEmpty());
  }

  private static InlineFile.Builder parseIdentity(
      String field, JobDefinition.InlineFile file, JobDefinition.Identity identity) {
    String conflict = "cannot be combined with identity";
    Fields.requireAbsent(field + ".content", file.content(), conflict);
    Fields.requireAbsent(field + ".template", file.template(), conflict);
    Fields.requireAbsent(
        field + ".env", Boolean.TRUE.equals(file.env()) ? file.env() : null, conflict);
    String action =
        parseAction(field + ".on_change", Objects.requireNonNullElse(file.onChange(), "none"));
    if (action.equals(FileTemplate.RESTART_ACTION)) {
      throw new InvalidFieldException(
          field + ".on_change", "must be a signal or none for an identity");
    }
    String audienceField = field + ".identity.audience";
    String audience =
        Fields.parseText(
            audienceField,
            Fields.requirePresent(audienceField, Strings.emptyToNull(identity.audience())),
            256);
    long ttlMillis =
        Units.parseDuration(
            field + ".identity.ttl",
            identity.ttl(),
            SigningKeys.MAX_TTL_MILLIS,
            10 * Units.SECOND,
            SigningKeys.MAX_TTL_MILLIS);
    return InlineFile.newBuilder()
        .setTemplate(true)
        .setOnChange(action)
        .setIdentity(IdentityRequest.newBuilder().setAudience(audience).setTtlMs((int) ttlMillis));
  }

  /** Refuses a file that can never be current, because each restart would change it. */
  static void checkSelfListing(String jobName, TaskTemplate task) {
    for (InlineFile file : task.getFilesList()) {
      if (file.getOnChange().equals(FileTemplate.RESTART_ACTION)) {
        var template = new FileTemplate(file.getContent());
        if (template.usesTaskId() && template.getServiceNames().contains(jobName)) {
          throw new InvalidFieldException(
              "files",
              ("the template %s lists its own job and uses {{task_id}}, so each restart would"
                      + " change it; use {{slot}} instead, or set on_change to a signal or none")
                  .formatted(InvalidFieldException.quoteValue(file.getPath())));
        }
      }
    }
  }

  private static String parseAction(String field, String text) {
    String name = text.toUpperCase(Locale.ROOT);
    for (String action : CHANGE_ACTIONS) {
      if (action.equalsIgnoreCase(name) || action.equals("SIG" + name)) {
        return action;
      }
    }
    throw new InvalidFieldException(
        field,
        "expected one of %s, found %s"
            .formatted(String.join(", ", CHANGE_ACTIONS), InvalidFieldException.quoteValue(text)));
  }
}
