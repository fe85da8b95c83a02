package dev.tiller.core.controller;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.NamespaceTable;
import dev.tiller.core.state.NamespaceUsage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides the changes of namespaces, and keeps the changes of jobs within their limits. */
final class NamespaceCommands {
  private static final int MAX_NAMESPACE_COUNT = 1000;

  private NamespaceCommands() {}

  static CommandResult putNamespace(Tip tip, Namespace namespace) {
    NamespaceTable table = tip.getState().getNamespaces();
    Namespace old = table.findNamespace(namespace.getName());
    if (namespace.equals(old)) {
      return Results.UNCHANGED;
    } else if (old == null && table.getRecordCount() >= MAX_NAMESPACE_COUNT) {
      return Results.createError(
          Code.CONFLICT, "the limit of %d namespaces is reached", MAX_NAMESPACE_COUNT);
    }
    tip.commitTransaction(Transaction.newBuilder().addPutNamespaces(namespace).build());
    return CommandResult.newBuilder().setCreated(old == null).build();
  }

  /** It reads the jobs themselves, because a stale count must not leave one without a namespace. */
  static CommandResult deleteNamespace(Tip tip, String name) {
    ClusterState state = tip.getState();
    if (name.equals(Namespaces.DEFAULT)) {
      return Results.createError(Code.CONFLICT, "namespace=default cannot be deleted");
    } else if (state.getNamespaces().findNamespace(name) == null) {
      return Results.UNCHANGED;
    }
    String prefix = Namespaces.qualifyName(name, "");
    for (JobState job : state.getJobs()) {
      if (job.name().startsWith(prefix) && job.isVisible()) {
        return Results.createError(
            Code.CONFLICT,
            "namespace=%s still has job=%s; purge its jobs first",
            name,
            Namespaces.getLocalName(job.name()));
      }
    }
    for (Secret secret : state.getSecrets()) {
      if (secret.getName().startsWith(prefix)) {
        return Results.createError(
            Code.CONFLICT,
            "namespace=%s still has secret=%s; delete its secrets first",
            name,
            Namespaces.getLocalName(secret.getName()));
      }
    }
    tip.commitTransaction(Transaction.newBuilder().addDeletedNamespaces(name).build());
    return Results.APPLIED;
  }

  /** Decides {@code command}, and rolls it back if it takes its job beyond a limit. */
  static CommandResult decideWithinLimits(
      Tip tip, Command command, Function<Command, CommandResult> decide) {
    String jobName = Commands.getJobName(command);
    String secretNamespace = Namespaces.getNamespace(command.getPutSecret().getName());
    if (command.hasPutSecret()
        && tip.getState().getNamespaces().findNamespace(secretNamespace) == null) {
      return createNotFound(secretNamespace);
    } else if (jobName.isEmpty()) {
      return decide.apply(command);
    }
    String name = Namespaces.getNamespace(jobName);
    Token token = tip.getState().findToken(command.getTokenHash());
    if (token != null && !Namespaces.isPermitted(token, name)) {
      return Results.createError(Code.FORBIDDEN, "the token has no access to namespace=%s", name);
    }
    Tip.Savepoint savepoint = tip.createSavepoint();
    CommandResult result = decide.apply(command);
    CommandResult refusal =
        result.getCode() == Code.APPLIED && !command.hasRepairJob()
            ? findRefusal(savepoint.state(), tip.getState(), command, jobName)
            : null;
    if (refusal == null) {
      return result;
    }
    tip.rollBack(savepoint);
    return refusal;
  }

  private static @Nullable CommandResult findRefusal(
      ClusterState before, ClusterState after, Command command, String jobName) {
    String name = Namespaces.getNamespace(jobName);
    Namespace namespace = after.getNamespaces().findNamespace(name);
    JobState job = after.findVisibleJob(jobName);
    if (job != null && (command.hasPutJob() || command.hasRevertJob())) {
      if (namespace == null) {
        return createNotFound(name);
      } else if (namespace.hasMaxPriority()
          && job.getSpec().getPriority() > namespace.getMaxPriority()) {
        return Results.createError(
            Code.FORBIDDEN,
            "priority=%d exceeds max_priority=%d of namespace=%s",
            job.getSpec().getPriority(),
            namespace.getMaxPriority(),
            name);
      }
    }
    String excess = findQuotaExcess(before, after, jobName);
    return excess == null ? null : Results.createError(Code.CONFLICT, "%s", excess);
  }

  /**
   * Returns why the change from {@code before} to {@code after} exceeds the quota of the namespace
   * of {@code jobName}, or null. A change that does not raise the usage passes also beyond it.
   */
  static @Nullable String findQuotaExcess(ClusterState before, ClusterState after, String jobName) {
    String name = Namespaces.getNamespace(jobName);
    Namespace namespace = after.getNamespaces().findNamespace(name);
    if (namespace == null) {
      return null;
    }
    // A system job must not pass for free while the cluster has no worker.
    int workerCount = Math.max(1, after.getWorkers().size());
    NamespaceUsage old = before.getNamespaces().getUsage(name);
    NamespaceUsage usage = after.getNamespaces().getUsage(name);
    long oldCpu = old.getTotalCpuMillis(workerCount);
    long cpu = usage.getTotalCpuMillis(workerCount);
    if (namespace.hasQuotaCpuMillis() && cpu > Math.max(oldCpu, namespace.getQuotaCpuMillis())) {
      return describeExcess(name, "cpu", "m", oldCpu, cpu, namespace.getQuotaCpuMillis());
    }
    long oldMemory = old.getTotalMemoryMib(workerCount);
    long memory = usage.getTotalMemoryMib(workerCount);
    if (namespace.hasQuotaMemoryMib()
        && memory > Math.max(oldMemory, namespace.getQuotaMemoryMib())) {
      return describeExcess(
          name, "memory", "MiB", oldMemory, memory, namespace.getQuotaMemoryMib());
    }
    return null;
  }

  private static CommandResult createNotFound(String name) {
    return Results.createError(
        Code.NOT_FOUND,
        "namespace=%s does not exist; an admin creates it with `tiller namespace put`",
        name);
  }

  private static String describeExcess(
      String name, String resource, String unit, long oldUsage, long usage, long quota) {
    return "the %s quota of namespace=%s is %d%s; this change would raise the usage from %d%s to %d%s"
        .formatted(resource, name, quota, unit, oldUsage, unit, usage, unit);
  }
}
