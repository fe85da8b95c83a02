package dev.tiller.server.jobspec;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.client.json.InvalidFieldException.appendField;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.server.jobspec.Units.formatDuration;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinitionBuilder;
import dev.tiller.client.model.JobType;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Parameters;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.VariableReferences;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The inverse of {@link JobSpecParser}: parsing a formatted spec gives the same spec. */
public final class JobSpecFormatter {
  private JobSpecFormatter() {}

  public static JobDefinition formatJob(JobSpec spec) {
    TaskTemplate task = spec.getTask();
    JobType type = formatType(spec);
    String namespace = Namespaces.getNamespace(spec.getName());
    JobDefinitionBuilder job =
        JobDefinition.builder(Namespaces.getLocalName(spec.getName()))
            .namespace(namespace.equals(Namespaces.DEFAULT) ? null : namespace);
    RuntimeFields.formatFields(task, job);
    return job.type(type)
        .count(type == JobType.SYSTEM ? null : spec.getCount())
        .volumes(VolumeFields.formatVolumes(task))
        .env(formatEnv(task.getEnvList()))
        .resources(ResourceFields.formatResources(task.getResources()))
        .priority(spec.getPriority())
        .datacenters(omitEmpty(spec.getPlacement().getDatacentersList()))
        .constraints(
            omitEmpty(
                spec.getPlacement().getConstraintsList().stream()
                    .filter(constraint -> !Capabilities.isImplied(constraint))
                    .map(JobSpecFormatter::formatConstraint)
                    .toList()))
        .affinities(AffinityFields.formatAffinities(spec))
        .spread(emptyToNull(spec.getPlacement().getSpread()))
        .update(formatUpdate(spec.getUpdate()))
        .lease(formatDuration(task.getLeaseMs()))
        .files(omitEmpty(task.getFilesList().stream().map(JobSpecFormatter::formatFile).toList()))
        .secrets(task.getSecretsCount() == 0 ? null : formatSecrets(task.getSecretsList()))
        .labels(Labels.formatLabels(spec))
        .tags(omitEmpty(spec.getTagsList()))
        .export(ExportFields.formatExport(spec))
        .stopSignal(spec.getUsesImageStopSignal() ? null : task.getStopSignal())
        .stopTimeout(formatDuration(task.getStopTimeoutMs()))
        .healthCheck(task.hasHealthCheck() ? formatHealthCheck(task.getHealthCheck()) : null)
        .timeout(task.getTimeoutMs() == 0 ? null : formatDuration(task.getTimeoutMs()))
        .restart(formatRestart(type == JobType.BATCH, spec.getRestart()))
        .maxUnavailable(spec.getMaxUnavailable())
        .surgeAfter(spec.getSurgeAfterMs() == 0 ? null : formatDuration(spec.getSurgeAfterMs()))
        .shutdownDelay(
            spec.getShutdownDelayMs() == 0 && !spec.hasExport()
                ? null
                : formatDuration(spec.getShutdownDelayMs()))
        .gang(spec.getGang() ? true : null)
        .parallelism(spec.getParallelism() == 0 ? null : spec.getParallelism())
        .schedule(spec.hasSchedule() ? formatSchedule(spec.getSchedule()) : null)
        .parameters(spec.hasParameters() ? formatParameters(spec.getParameters()) : null)
        .dependsOn(omitEmpty(Lists.transform(spec.getDependsOnList(), Namespaces::getLocalName)))
        .build();
  }

  public static JobType formatType(JobSpec spec) {
    return JobType.valueOf(spec.getType().name());
  }

  public static Map<String, String> formatVariables(List<Variable> variables) {
    Map<String, String> values = new LinkedHashMap<>();
    variables.forEach(variable -> values.put(variable.getName(), variable.getValue()));
    return values;
  }

  static @Nullable Map<String, String> formatEnv(List<Variable> variables) {
    Map<String, String> values = new LinkedHashMap<>();
    variables.forEach(
        variable -> values.put(variable.getName(), VariableReferences.formatValue(variable)));
    return values.isEmpty() ? null : values;
  }

  /**
   * Lists the fields that differ, with their values in the specs that {@code filter} returns. If
   * {@code oldSpec} is null, that is every field.
   */
  public static List<FieldChange> listChanges(
      @Nullable JobSpec oldSpec, JobSpec newSpec, UnaryOperator<JobSpec> filter) {
    Map<String, String> oldValues = oldSpec == null ? Map.of() : flattenJob(oldSpec);
    Map<String, String> newValues = flattenJob(newSpec);
    Map<String, String> oldFiltered =
        oldSpec == null ? Map.of() : flattenJob(filter.apply(oldSpec));
    Map<String, String> newFiltered = flattenJob(filter.apply(newSpec));
    return Sets.union(newValues.keySet(), oldValues.keySet()).stream()
        .filter(field -> !Objects.equals(oldValues.get(field), newValues.get(field)))
        .map(field -> new FieldChange(field, oldFiltered.get(field), newFiltered.get(field)))
        .toList();
  }

  private static Map<String, String> flattenJob(JobSpec spec) {
    Map<String, String> values = new LinkedHashMap<>();
    flattenNode("", ApiJson.MAPPER.valueToTree(formatJob(spec)), values);
    return values;
  }

  private static void flattenNode(String path, JsonNode node, Map<String, String> values) {
    if (node.isObject() && !node.isEmpty()) {
      node.properties()
          .forEach(
              field -> flattenNode(appendField(path, field.getKey()), field.getValue(), values));
    } else if (node.path(0).isObject()) {
      for (int index = 0; index < node.size(); index++) {
        flattenNode(appendIndex(path, index), node.get(index), values);
      }
    } else {
      values.put(path, node.isString() ? node.stringValue() : node.toString());
    }
  }

  private static JobDefinition.InlineFile formatFile(InlineFile file) {
    return new JobDefinition.InlineFile(
        file.getPath(),
        file.getTemplate() ? null : file.getContent(),
        file.getExecutable(),
        file.getTemplate() && !file.hasIdentity() ? file.getContent() : null,
        file.getTemplate() ? file.getOnChange() : null,
        file.getEnv() ? true : null,
        file.hasIdentity()
            ? new JobDefinition.Identity(
                file.getIdentity().getAudience(), formatDuration(file.getIdentity().getTtlMs()))
            : null);
  }

  private static Map<String, String> formatSecrets(List<SecretVariable> secrets) {
    Map<String, String> names = new LinkedHashMap<>();
    secrets.forEach(secret -> names.put(secret.getName(), secret.getSecretName()));
    return names;
  }

  static JobDefinition.Constraint formatConstraint(Constraint constraint) {
    List<String> values = constraint.getValuesList();
    boolean hasList = constraint.getOperator() == Constraint.Operator.IN;
    return new JobDefinition.Constraint(
        emptyToNull(constraint.getAttribute()),
        PlacementParser.OPERATORS.inverse().get(constraint.getOperator()),
        hasList || values.isEmpty() ? null : values.getFirst(),
        hasList ? values : null);
  }

  private static JobDefinition.Update formatUpdate(UpdatePolicy update) {
    return new JobDefinition.Update(
        update.getMaxParallel(),
        update.getCanary(),
        update.getAutoPromote(),
        update.getAutoRevert(),
        formatDuration(update.getProgressDeadlineMs()),
        formatDuration(update.getMinHealthyMs()),
        update.getMaxSurge() == 0 ? null : update.getMaxSurge());
  }

  private static JobDefinition.HealthCheck formatHealthCheck(HealthCheck check) {
    return new JobDefinition.HealthCheck(
        JobDefinition.HealthCheckType.valueOf(check.getKind().name()),
        emptyToNull(check.getPortName()),
        emptyToNull(check.getPath()),
        omitEmpty(check.getCommandList()),
        formatDuration(check.getIntervalMs()),
        formatDuration(check.getTimeoutMs()),
        formatDuration(check.getStartPeriodMs()),
        check.getFailureThreshold());
  }

  private static JobDefinition.Restart formatRestart(boolean isBatch, RestartPolicy restart) {
    return new JobDefinition.Restart(
        isBatch && restart.getMaxAttempts() == 0
            ? JobDefinition.Restart.UNLIMITED_ATTEMPTS
            : restart.getMaxAttempts(),
        formatDuration(restart.getDelayMs()),
        formatDuration(restart.getMaxDelayMs()),
        restart.getAttemptsPerWorker(),
        restart.getAtMostOnce() ? true : null);
  }

  private static JobDefinition.Schedule formatSchedule(Schedule schedule) {
    return new JobDefinition.Schedule(
        schedule.getCron(),
        schedule.getTimeZone(),
        JobDefinition.Overlap.valueOf(schedule.getOverlap().name()));
  }

  private static JobDefinition.Parameters formatParameters(Parameters parameters) {
    return new JobDefinition.Parameters(
        omitEmpty(parameters.getRequiredList()), omitEmpty(parameters.getOptionalList()));
  }

  static <T> @Nullable List<T> omitEmpty(List<T> list) {
    return list.isEmpty() ? null : list;
  }
}
