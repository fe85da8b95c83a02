package dev.tiller.server.http.writes;

import com.google.common.collect.Lists;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RetainedLimits;
import dev.tiller.core.model.Token;
import dev.tiller.server.jobspec.Units;
import java.util.StringJoiner;
import org.apache.commons.lang3.StringUtils;

/** Describes commands for the audit log. No record holds a value of a variable, file or secret. */
public final class AuditRecords {
  private static final int MAX_TEXT_LENGTH = 512;

  private AuditRecords() {}

  /** {@code namespace} and {@code subject} apply if the command changes no job. */
  public static AuditRecord.Builder describeCommand(
      Command command, String namespace, String subject) {
    String jobName = Commands.getJobName(command);
    AuditRecord.Builder record =
        AuditRecord.newBuilder()
            .setAction(ApiJson.formatEnum(command.getKindCase()))
            .setNamespace(jobName.isEmpty() ? namespace : Namespaces.getNamespace(jobName))
            .setSubject(jobName.isEmpty() ? subject : Namespaces.getLocalName(jobName))
            .setDetail(describeArguments(command))
            .mergeFrom(command.getAudit());
    if (command.hasPutToken()) {
      record.setSubject(command.getPutToken().getName());
    }
    return record
        .setSubject(StringUtils.abbreviate(record.getSubject(), MAX_TEXT_LENGTH))
        .setDetail(StringUtils.abbreviate(record.getDetail(), MAX_TEXT_LENGTH));
  }

  private static String describeArguments(Command command) {
    return switch (command.getKindCase()) {
      case SCALE_JOB -> "count=" + command.getScaleJob().getCount();
      case STOP_JOB ->
          ((command.getStopJob().getPurge() ? "purge=true" : "")
                  + (command.getStopJob().getForce() ? " force=true" : ""))
              .strip();
      case REVERT_JOB -> "version=" + command.getRevertJob().getVersion();
      case STOP_TASK ->
          "task="
              + command.getStopTask().getTaskId()
              + (command.getStopTask().getForce() ? " force=true" : "");
      case DELETE_VOLUME ->
          command.getDeleteVolume().hasVolumeId()
              ? "id=" + command.getDeleteVolume().getVolumeId()
              : "slot=" + command.getDeleteVolume().getSlotIndex();
      case ADOPT_VOLUME ->
          "id=%d slot=%d"
              .formatted(
                  command.getAdoptVolume().getVolumeId(), command.getAdoptVolume().getSlotIndex());
      case CORDON_WORKER -> "enable=" + command.getCordonWorker().getEnable();
      case DRAIN_WORKER -> "enable=" + command.getDrainWorker().getEnable();
      case REMOVE_WORKER -> command.getRemoveWorker().getForce() ? "force=true" : "";
      case SET_CLUSTER_RESOURCE -> "limit=" + command.getSetClusterResource().getCount();
      case PUT_TOKEN -> describeToken(command.getPutToken());
      case PUT_IDENTITY_PROVIDER -> "issuer=" + command.getPutIdentityProvider().getIssuer();
      case PUT_NAMESPACE -> describeLimits(command);
      default -> "";
    };
  }

  private static String describeToken(Token token) {
    return "role="
        + ApiJson.formatEnum(token.getRole())
        + (token.getNamespacesCount() == 0
            ? ""
            : " namespaces=" + String.join(",", token.getNamespacesList()))
        + (token.getPermissionsCount() == 0
            ? ""
            : " permissions="
                + String.join(
                    ",", Lists.transform(token.getPermissionsList(), ApiJson::formatEnum)));
  }

  private static String describeLimits(Command command) {
    Namespace namespace = command.getPutNamespace();
    boolean isPartial = command.hasRetainedLimits();
    RetainedLimits retained = command.getRetainedLimits();
    var limits = new StringJoiner(" ");
    if (namespace.hasQuotaCpuMillis()) {
      limits.add("cpu=" + Units.formatCpu(namespace.getQuotaCpuMillis()));
    } else if (isPartial && !retained.getQuotaCpu()) {
      limits.add("cpu=unlimited");
    }
    if (namespace.hasQuotaMemoryMib()) {
      limits.add("memory=" + Units.formatMemory(namespace.getQuotaMemoryMib()));
    } else if (isPartial && !retained.getQuotaMemory()) {
      limits.add("memory=unlimited");
    }
    namespace
        .getQuotaDevicesList()
        .forEach(quota -> limits.add("devices." + quota.getName() + "=" + quota.getCount()));
    retained
        .getUnlimitedDeviceKindsList()
        .forEach(kind -> limits.add("devices." + kind + "=unlimited"));
    if (namespace.hasMaxPriority()) {
      limits.add("max_priority=" + namespace.getMaxPriority());
    }
    if (namespace.getWeight() != 0 || (isPartial && !retained.getWeight())) {
      limits.add("weight=" + Math.max(1, namespace.getWeight()));
    }
    return limits.toString();
  }
}
