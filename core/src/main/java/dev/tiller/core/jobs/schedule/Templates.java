package dev.tiller.core.jobs.schedule;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks.Relation;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Launches the children of scheduled and parameterized jobs. A child and the template's record of
 * it are one transaction, so each scheduled time is launched once across leader changes.
 */
public final class Templates {
  private static final DateTimeFormatter SUFFIX_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private static final int MAX_WAITING_LAUNCH_COUNT = 1000;

  private Templates() {}

  /** Returns the next scheduled time of {@code template}, or {@code Long.MAX_VALUE}. */
  public static long findNextLaunchMillis(JobState template, long nowMillis) {
    return CronSchedule.findNextLaunchMillis(
        template.getSpec().getSchedule(),
        Math.max(nowMillis, template.record().getLastLaunchAtMs()));
  }

  /** Returns the job's {@code blocked_reason}, with the backlog of a template's launches. */
  public static String explainBlock(Job record) {
    int count = record.getStopped() ? 0 : record.getWaitingLaunchesAtMsCount();
    if (count == 0) {
      return record.getBlockedReason();
    }
    String oldestTime = formatSuffix(record.getWaitingLaunchesAtMs(0));
    return (count == 1
            ? "the launch at %s waits for an unfinished run".formatted(oldestTime)
            : "%d launches since %s wait for an unfinished run".formatted(count, oldestTime))
        + (record.getBlockedReason().isEmpty() ? "" : "; " + record.getBlockedReason());
  }

  /**
   * Launches or skips the oldest scheduled time that is due, or records that it waits.
   *
   * @param failChild ends a child that is in the way and has not started, with the given reason
   */
  public static void launchDueChild(
      ProposedState proposed,
      JobQueue queue,
      JobState template,
      BiConsumer<JobState, String> failChild) {
    long nowMillis = proposed.getWallMillis();
    Job adjusted = ClockSteps.adjustRecord(template, nowMillis);
    if (!adjusted.equals(template.record())) {
      commitTemplate(proposed, queue, template, adjusted.toBuilder());
      queue.markDirty(template.name(), Lane.TIMERS);
      return;
    }
    queue.markDirtyAfter(template.name(), findNextLaunchMillis(template, nowMillis) - nowMillis);
    List<Long> dueTimes = listDueTimes(template, nowMillis);
    if (dueTimes.isEmpty()) {
      return;
    }
    long dueMillis = dueTimes.getFirst();
    // The child exists if the wall clock has stepped back.
    boolean launched =
        proposed.getState().findJob(getChildName(template, formatSuffix(dueMillis))) != null;
    Set<String> unfinishedNames =
        proposed.getState().getJobLinks().getNames(Relation.UNFINISHED_CHILD, template.name());
    Schedule.Overlap overlap =
        unfinishedNames.isEmpty()
            ? Schedule.Overlap.ALLOW
            : template.getSpec().getSchedule().getOverlap();
    JobState blockingChild =
        launched || overlap == Schedule.Overlap.ALLOW
            ? null
            : proposed.getState().findVisibleJob(unfinishedNames.iterator().next());
    String failureReason =
        blockingChild == null
            ? null
            : UnstartedRuns.findFailureReason(
                proposed.getState(), template, blockingChild, nowMillis);
    if (blockingChild != null && failureReason != null) {
      failChild.accept(blockingChild, failureReason);
      queue.markDirty(template.name(), Lane.TIMERS);
      return;
    }
    if (!launched && overlap == Schedule.Overlap.WAIT) {
      queue.watchJob(unfinishedNames.iterator().next(), template.name());
      recordWaitingLaunches(proposed, queue, template, dueTimes);
      return;
    }
    long lastLaunchMillis = template.record().getLastLaunchAtMs();
    Job.Builder job =
        template.record().toBuilder()
            .setLastLaunchAtMs(Math.max(lastLaunchMillis, dueMillis))
            .clearWaitingLaunchesAtMs()
            .addAllWaitingLaunchesAtMs(dueTimes.subList(1, dueTimes.size()));
    if (launched) {
      commitTemplate(proposed, queue, template, job);
    } else {
      String refusal =
          overlap == Schedule.Overlap.ALLOW
              ? tryLaunch(proposed, queue, template, job.clone(), dueMillis)
              : "an earlier run was unfinished (%s)".formatted(unfinishedNames.iterator().next());
      if (refusal != null) {
        commitTemplate(
            proposed, queue, template, job.setBlockedReason(describeSkip(dueMillis, refusal)));
      }
    }
    if (dueTimes.size() > 1) {
      queue.markDirty(template.name(), Lane.TIMERS);
    }
  }

  /** Returns the waiting times, and the latest new one. Earlier new ones passed in an outage. */
  private static List<Long> listDueTimes(JobState template, long nowMillis) {
    List<Long> times = new ArrayList<>(template.record().getWaitingLaunchesAtMsList());
    long afterMillis = ClockSteps.getLastDueMillis(template.record());
    long dueMillis =
        CronSchedule.findLatestLaunchMillis(
            template.getSpec().getSchedule(), afterMillis, nowMillis);
    if (dueMillis != 0) {
      times.add(dueMillis);
    }
    return times;
  }

  private static void recordWaitingLaunches(
      ProposedState proposed, JobQueue queue, JobState template, List<Long> dueTimes) {
    if (dueTimes.size() == template.record().getWaitingLaunchesAtMsCount()) {
      return;
    }
    Job.Builder job = template.record().toBuilder();
    long dueMillis = dueTimes.getLast();
    if (dueTimes.size() <= MAX_WAITING_LAUNCH_COUNT) {
      job.addWaitingLaunchesAtMs(dueMillis);
    } else {
      job.setLastLaunchAtMs(dueMillis)
          .setBlockedReason(
              describeSkip(dueMillis, MAX_WAITING_LAUNCH_COUNT + " earlier launches were waiting"));
    }
    commitTemplate(proposed, queue, template, job);
  }

  /** Returns why the child was not launched, or null. */
  private static @Nullable String tryLaunch(
      ProposedState proposed,
      JobQueue queue,
      JobState template,
      Job.Builder templateJob,
      long dueMillis) {
    if (template.getSpec().getCount() == 0) {
      return "the count is 0";
    } else if (template.record().getFirstEarlyLaunchAtMs() <= dueMillis
        && dueMillis <= template.record().getLastEarlyLaunchAtMs()) {
      return "that time had already passed while the clock ran ahead";
    }
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    commitChild(
        proposed, queue, template, templateJob, formatSuffix(dueMillis), List.of(), dueMillis);
    String refusal =
        StateBudget.findRefusal(savepoint.state(), proposed.getState(), template.name());
    if (refusal == null) {
      refusal = Quotas.findExcess(savepoint.state(), proposed.getState(), template.name());
    }
    if (refusal != null) {
      proposed.rollBack(savepoint);
    }
    return refusal;
  }

  private static void commitTemplate(
      ProposedState proposed, JobQueue queue, JobState template, Job.Builder job) {
    proposed.commitTransaction(JobWrite.newBuilder().setName(template.name()).setJob(job));
    queue.notifyWatchers(template.name());
  }

  private static String describeSkip(long dueMillis, String cause) {
    return "the launch at %s was skipped: %s".formatted(formatSuffix(dueMillis), cause);
  }

  /**
   * What a template stands for in a dependency. Both are null if the child is still to be launched.
   *
   * @param skipReason why the template has no run for the dependent's scheduled time
   */
  record Choice(@Nullable String childName, @Nullable String skipReason) {}

  /** {@code scheduledAtMillis} is the scheduled time of the dependent job, or 0 if it has none. */
  static Choice chooseChild(
      ClusterState state, JobState template, long scheduledAtMillis, long nowMillis) {
    Job record = template.record();
    String lastName =
        state.findVisibleJob(record.getLastChild()) == null ? null : record.getLastChild();
    if (scheduledAtMillis == 0 || !template.getSpec().hasSchedule()) {
      return new Choice(lastName, null);
    }
    long dueMillis = findDueMillis(state, template, scheduledAtMillis);
    String dueName = getChildName(template, formatSuffix(dueMillis));
    if (state.findVisibleJob(dueName) != null) {
      return new Choice(dueName, null);
    }
    // Two jobs that are due at one time may be launched in either order.
    if (dueMillis > record.getLastLaunchAtMs()
        || record.getWaitingLaunchesAtMsList().contains(dueMillis)) {
      return new Choice(null, null);
    }
    String skipReason = findSkipReason(state, record, dueMillis);
    return new Choice(skipReason == null ? lastName : null, skipReason);
  }

  /**
   * Returns whether {@link #chooseChild} will choose {@code child} for a waiting launch of a
   * dependent template, or for a launched job that has not recorded its choice yet.
   */
  public static boolean isNeededByLaunch(ClusterState state, JobState child) {
    long childMillis = child.record().getScheduledAtMs();
    String templateName = childMillis == 0 ? null : JobSpecs.findTemplateName(child.name());
    JobState template = templateName == null ? null : state.findVisibleJob(templateName);
    if (template == null || !template.getSpec().hasSchedule()) {
      return false;
    }
    return state.getJobLinks().getNames(Relation.WAITER, template.name()).stream()
        .map(state::findVisibleJob)
        .filter(Objects::nonNull)
        .map(JobState::record)
        .filter(waiter -> waiter.getAwaitedChildrenCount() == 0)
        // If the first time from childMillis has a later child, so have the times after it.
        .flatMap(waiter ->
            Stream.concat(
                    Stream.of(waiter.getScheduledAtMs()),
                    waiter.getWaitingLaunchesAtMsList().stream())
                .filter(millis -> millis >= childMillis)
                .limit(1))
        .anyMatch(millis -> findDueMillis(state, template, millis) == childMillis);
  }

  /**
   * Returns the latest scheduled time up to {@code endMillis}, which an earlier cron may have set.
   */
  private static long findDueMillis(ClusterState state, JobState template, long endMillis) {
    if (state.findVisibleJob(getChildName(template, formatSuffix(endMillis))) != null) {
      return endMillis;
    }
    return template.record().getWaitingLaunchesAtMsList().stream()
        .filter(millis -> millis <= endMillis)
        .reduce(
            CronSchedule.findLatestLaunchMillis(template.getSpec().getSchedule(), 0, endMillis),
            Math::max);
  }

  /** Returns null if a later run, scheduled or dispatched, stands in for that of dueMillis. */
  private static @Nullable String findSkipReason(ClusterState state, Job record, long dueMillis) {
    JobState lastChild = state.findVisibleJob(record.getLastChild());
    boolean neverDue = record.getLastChild().isEmpty() && record.getBlockedReason().isEmpty();
    if (neverDue || (lastChild != null && getLaunchMillis(lastChild) >= dueMillis)) {
      return null;
    } else if (lastChild == null && record.getBlockedReason().isEmpty()) {
      return "its last run, %s, was purged".formatted(record.getLastChild());
    } else if (record.getBlockedReason().contains(formatSuffix(dueMillis)) || lastChild == null) {
      return record.getBlockedReason();
    }
    return describeSkip(
        dueMillis,
        dueMillis == record.getLastLaunchAtMs()
            ? "an earlier run was unfinished"
            : "the schedule was changed or stopped, or later launches were skipped too");
  }

  private static long getLaunchMillis(JobState child) {
    long scheduledAtMillis = child.record().getScheduledAtMs();
    return scheduledAtMillis != 0
        ? scheduledAtMillis
        : child.getHistory().getFirst().getCreatedAtMs();
  }

  private static String formatSuffix(long scheduledAtMillis) {
    return SUFFIX_FORMAT.format(Instant.ofEpochMilli(scheduledAtMillis));
  }

  /** Returns the name of the new child. */
  public static String dispatchChild(
      ProposedState proposed, JobQueue queue, JobState template, List<Variable> arguments) {
    String suffix = Long.toString(proposed.getSequence());
    for (int number = 2;
        proposed.getState().findJob(getChildName(template, suffix)) != null;
        number++) {
      suffix = proposed.getSequence() + "-" + number;
    }
    return commitChild(
        proposed, queue, template, template.record().toBuilder(), suffix, arguments, 0);
  }

  private static String commitChild(
      ProposedState proposed,
      JobQueue queue,
      JobState template,
      Job.Builder templateJob,
      String suffix,
      List<Variable> arguments,
      long scheduledAtMillis) {
    String name = getChildName(template, suffix);
    PackedSpec packed = addArguments(proposed.getState(), template.getSpec(), arguments);
    // The namespace's limit may have been lowered since the template was submitted.
    int priority =
        Math.min(
            packed.spec().getPriority(), proposed.getState().getNamespaces().getMaxPriority(name));
    JobSpec spec =
        packed.spec().toBuilder()
            .setName(name)
            .setPriority(priority)
            .clearSchedule()
            .clearParameters()
            .build();
    JobWrite.Builder child =
        JobVersions.writeSpec(proposed, proposed.getState().findJob(name), spec)
            .addAllPutContents(
                proposed
                    .getState()
                    .getContents()
                    .selectMissing(packed.contents(), template.getSpec().getTask()));
    child.getJobBuilder().setScheduledAtMs(scheduledAtMillis);
    proposed.commitTransaction(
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
    List<SecretVariable> secrets = new ArrayList<>(spec.getTask().getSecretsList());
    for (Variable argument : arguments) {
      environment.put(argument.getName(), argument.toBuilder().setIsArgument(true).build());
      secrets.removeIf(secret -> secret.getName().equals(argument.getName()));
    }
    spec.getTaskBuilder()
        .clearEnv()
        .addAllEnv(environment.values())
        .clearSecrets()
        .addAllSecrets(secrets);
    return PackedSpec.pack(spec.build());
  }

  private static String getChildName(JobState template, String suffix) {
    return template.name() + JobSpecs.CHILD_SEPARATOR + suffix;
  }
}
