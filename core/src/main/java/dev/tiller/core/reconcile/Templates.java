package dev.tiller.core.reconcile;

import dev.tiller.core.decision.JobQueue;
import dev.tiller.core.decision.JobVersions;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Variable;
import dev.tiller.core.planner.CronSchedule;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks.Relation;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import io.lacuna.bifurcan.ISet;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Launches the children of scheduled and parameterized jobs. A child and the template's record of
 * it are one transaction, so each scheduled time is launched once across leader changes.
 */
public final class Templates {
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private Templates() {}

  /** Launches the latest scheduled time that is due. Earlier ones that were missed are dropped. */
  static void launchDueChild(Tip tip, JobQueue queue, JobState template) {
    Schedule schedule = template.getSpec().getSchedule();
    long nowMillis = tip.getWallMillis();
    long dueMillis = findLatestDueMillis(schedule, template.job().getLastLaunchAtMs(), nowMillis);
    long nextMillis =
        CronSchedule.findNextLaunchMillis(
            schedule, Math.max(nowMillis, template.job().getLastLaunchAtMs()));
    queue.markDirtyAfter(template.name(), nextMillis - nowMillis);
    if (dueMillis == 0) {
      return;
    }
    Job.Builder job = template.job().toBuilder().setLastLaunchAtMs(dueMillis);
    String suffix = formatSuffix(dueMillis);
    // The child exists if the template was submitted again after the wall clock stepped back.
    boolean launched = tip.getState().findJob(getChildName(template, suffix)) != null;
    ISet<String> unfinishedNames =
        tip.getState().getJobLinks().getNames(Relation.UNFINISHED_CHILD, template.name());
    if (!launched
        && (unfinishedNames.size() == 0 || schedule.getOverlap() == Schedule.Overlap.ALLOW)) {
      Tip.Savepoint savepoint = tip.createSavepoint();
      commitChild(tip, queue, template, job.clone(), suffix, List.of(), dueMillis);
      String refusal = StateBudget.findRefusal(savepoint.state(), tip.getState(), template.name());
      if (refusal == null) {
        refusal = Quotas.findExcess(savepoint.state(), tip.getState(), template.name());
      }
      if (refusal != null) {
        tip.rollBack(savepoint);
        job.setBlockedReason("the launch at %s was skipped: %s".formatted(suffix, refusal));
        tip.commitTransaction(JobWrite.newBuilder().setName(template.name()).setJob(job));
        queue.notifyWatchers(template.name());
      }
    } else if (!launched && schedule.getOverlap() == Schedule.Overlap.WAIT) {
      queue.watchJob(unfinishedNames.nth(0), template.name());
    } else {
      tip.commitTransaction(JobWrite.newBuilder().setName(template.name()).setJob(job));
      queue.notifyWatchers(template.name());
    }
  }

  /**
   * Returns the child that {@code template} stands for in a dependency, or null if that is still to
   * be launched.
   *
   * @param scheduledAtMillis the scheduled time of the dependent job, or 0 if it has none
   */
  static @Nullable String findChildFor(
      ClusterState state, JobState template, long scheduledAtMillis) {
    String lastName = template.job().getLastChild();
    if (scheduledAtMillis != 0 && template.getSpec().hasSchedule()) {
      long dueMillis = findLatestDueMillis(template.getSpec().getSchedule(), 0, scheduledAtMillis);
      long lastLaunchMillis = template.job().getLastLaunchAtMs();
      // Two jobs that are due at one time may be launched in either order.
      if (dueMillis > lastLaunchMillis) {
        return null;
      }
      // Otherwise the last child is that of dueMillis, or one that was dispatched in its place.
      boolean exact = dueMillis == scheduledAtMillis || dueMillis < lastLaunchMillis;
      String dueName = getChildName(template, formatSuffix(dueMillis));
      if (exact && state.findVisibleJob(dueName) != null) {
        return dueName;
      }
    }
    return lastName.isEmpty() ? null : lastName;
  }

  /**
   * Returns why {@code template} has no run for a dependent job of {@code scheduledAtMillis}, so
   * that its last child holds the result of an earlier time; or null. A later run, scheduled or
   * dispatched, stands in for a skipped one.
   */
  static @Nullable String findSkipReason(
      ClusterState state, JobState template, long scheduledAtMillis) {
    if (scheduledAtMillis == 0 || !template.getSpec().hasSchedule()) {
      return null;
    }
    Job record = template.job();
    long dueMillis = findLatestDueMillis(template.getSpec().getSchedule(), 0, scheduledAtMillis);
    String suffix = formatSuffix(dueMillis);
    JobState lastChild = state.findVisibleJob(record.getLastChild());
    boolean neverDue = record.getLastChild().isEmpty() && record.getBlockedReason().isEmpty();
    if (neverDue
        || dueMillis > record.getLastLaunchAtMs()
        || record.getLastChild().equals(getChildName(template, suffix))
        || (lastChild != null && getLaunchMillis(lastChild) >= dueMillis)) {
      return null;
    } else if (lastChild == null && record.getBlockedReason().isEmpty()) {
      return "its last run, %s, was purged".formatted(record.getLastChild());
    } else if (record.getBlockedReason().contains(suffix) || lastChild == null) {
      return record.getBlockedReason();
    }
    return "the launch at %s was skipped: %s"
        .formatted(
            suffix,
            dueMillis == record.getLastLaunchAtMs()
                ? "an earlier run was unfinished"
                : "the schedule was changed, or later launches were skipped too");
  }

  private static long getLaunchMillis(JobState child) {
    long scheduledAtMillis = child.job().getScheduledAtMs();
    return scheduledAtMillis != 0
        ? scheduledAtMillis
        : child.versions().getFirst().getCreatedAtMs();
  }

  private static String formatSuffix(long scheduledAtMillis) {
    return SUFFIX_FORMAT.format(Instant.ofEpochMilli(scheduledAtMillis));
  }

  /** Returns the name of the new child. */
  public static String dispatchChild(
      Tip tip, JobQueue queue, JobState template, List<Variable> arguments) {
    String suffix = Long.toString(tip.getSequence());
    for (int number = 2; tip.getState().findJob(getChildName(template, suffix)) != null; number++) {
      suffix = tip.getSequence() + "-" + number;
    }
    return commitChild(tip, queue, template, template.job().toBuilder(), suffix, arguments, 0);
  }

  /** Searches backwards in doubling windows, so that a long outage costs few steps. */
  private static long findLatestDueMillis(Schedule schedule, long afterMillis, long nowMillis) {
    if (CronSchedule.findNextLaunchMillis(schedule, afterMillis) > nowMillis) {
      return 0;
    }
    long dueMillis = 0;
    for (long windowMillis = 2_000; dueMillis == 0; windowMillis *= 2) {
      long startMillis = Math.max(afterMillis, nowMillis - windowMillis);
      for (long millis = CronSchedule.findNextLaunchMillis(schedule, startMillis);
          millis <= nowMillis;
          millis = CronSchedule.findNextLaunchMillis(schedule, millis)) {
        dueMillis = millis;
      }
    }
    return dueMillis;
  }

  private static String commitChild(
      Tip tip,
      JobQueue queue,
      JobState template,
      Job.Builder templateJob,
      String suffix,
      List<Variable> arguments,
      long scheduledAtMillis) {
    String name = getChildName(template, suffix);
    PackedSpec packed = addArguments(tip.getState(), template.getSpec(), arguments);
    JobSpec spec =
        packed.spec().toBuilder().setName(name).clearSchedule().clearParameters().build();
    JobWrite.Builder child =
        JobVersions.writeSpec(tip, tip.getState().findJob(name), spec)
            .addAllPutContents(
                tip.getState()
                    .getContents()
                    .selectMissing(packed.contents(), template.getSpec().getTask()));
    child.getJobBuilder().setScheduledAtMs(scheduledAtMillis);
    tip.commitTransaction(
        Transaction.newBuilder()
            .addJobWrites(child)
            .addJobWrites(
                JobWrite.newBuilder()
                    .setName(template.name())
                    .setJob(templateJob.setLastChild(name).clearBlockedReason()))
            .build());
    queue.markDirty(name);
    queue.notifyWatchers(template.name());
    return name;
  }

  private static PackedSpec addArguments(
      ClusterState state, JobSpec packedSpec, List<Variable> arguments) {
    if (arguments.isEmpty()) {
      return new PackedSpec(packedSpec, List.of());
    }
    JobSpec.Builder spec = state.unpackSpec(packedSpec).toBuilder();
    TreeMap<String, Variable> environment = new TreeMap<>();
    spec.getTask().getEnvList().forEach(variable -> environment.put(variable.getName(), variable));
    arguments.forEach(variable -> environment.put(variable.getName(), variable));
    spec.getTaskBuilder().clearEnv().addAllEnv(environment.values());
    return PackedSpec.pack(spec.build());
  }

  private static String getChildName(JobState template, String suffix) {
    return template.name() + JobSpecs.CHILD_SEPARATOR + suffix;
  }
}
