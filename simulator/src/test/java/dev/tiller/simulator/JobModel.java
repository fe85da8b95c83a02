package dev.tiller.simulator;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A sequential model of users' changes to jobs. It takes the commands in log order, and checks each
 * result and the job that the cluster stores.
 */
final class JobModel {
  private static final int RETAINED_VERSION_COUNT = 6;

  static final class ExpectedJob {
    final Map<Long, JobSpec> specsByVersion = new HashMap<>();
    final Set<Long> deletedVersions = new HashSet<>();
    long version;
    boolean stopped;

    /** The versions up to this one are from before injected damage, and unknown. */
    long lastUnknownVersion;

    JobSpec getSpec() {
      return specsByVersion.get(version);
    }

    boolean forbidsTypeOf(JobSpec spec, Job record) {
      return !stopped
          && record.getFinishedAtMs() == 0
          && (spec.getType() != getSpec().getType() || spec.getGang() != getSpec().getGang());
    }

    boolean isUnknownVersion(long number) {
      return number > 0 && number <= lastUnknownVersion;
    }

    boolean mustRetainVersion(long number) {
      return specsByVersion.containsKey(number) && number > version - RETAINED_VERSION_COUNT;
    }

    boolean mayEqualCurrentSpec(long number) {
      return isUnknownVersion(number)
          || (specsByVersion.containsKey(number)
              && PackedSpec.pack(specsByVersion.get(number))
                  .spec()
                  .equals(PackedSpec.pack(getSpec()).spec()));
    }

    /**
     * An automatic revert keeps the later changes that replaced no task. Its count is that of the
     * last such change, or of a later version that follows a gap in the cluster's history.
     */
    JobSpec buildRevertedSpec(long restoredVersion, JobSpec actual) {
      JobSpec.Builder spec = specsByVersion.get(restoredVersion).toBuilder();
      Set<Integer> counts = new HashSet<>(Set.of(spec.getCount()));
      for (long number = restoredVersion + 1; number <= version; number++) {
        JobSpec before = specsByVersion.get(number - 1);
        JobSpec after = specsByVersion.get(number);

        if (JobSpecs.computeRevision(before, 0) == JobSpecs.computeRevision(after, 0)) {
          if (before.getCount() != after.getCount() || before.equals(after)) {
            counts.clear();
            counts.add(after.getCount());
          }
          Stream.of("priority", "restart", "max_unavailable", "shutdown_delay_ms", "surge_after_ms")
              .map(JobSpec.getDescriptor()::findFieldByName)
              .filter(field -> !before.getField(field).equals(after.getField(field)))
              .forEach(field -> spec.setField(field, after.getField(field)));
          keepUpdatePolicy(spec, before.getUpdate(), after.getUpdate());
        }
        if (deletedVersions.contains(number - 1)) {
          counts.add(after.getCount());
        }
      }
      if (!counts.contains(actual.getCount())) {
        throw new Violation(
            "job=%s is reverted to count=%d, expected one of %s",
            spec.getName(), actual.getCount(), counts);
      }
      return spec.setCount(actual.getCount()).build();
    }

    private static void keepUpdatePolicy(
        JobSpec.Builder spec, UpdatePolicy before, UpdatePolicy after) {
      UpdatePolicy.Builder policy = spec.getUpdate().toBuilder();
      UpdatePolicy.getDescriptor().getFields().stream()
          .filter(field -> !before.getField(field).equals(after.getField(field)))
          .forEach(field -> policy.setField(field, after.getField(field)));
      if (policy.getProgressDeadlineMs() <= policy.getMinHealthyMs()) {
        policy
            .setProgressDeadlineMs(spec.getUpdate().getProgressDeadlineMs())
            .setMinHealthyMs(spec.getUpdate().getMinHealthyMs());
      }
      spec.setUpdate(Volumes.hasSlotVolume(spec) ? policy.clearMaxSurge() : policy);
    }

    void addVersion(JobSpec spec, boolean isStopped) {
      specsByVersion.put(++version, spec);
      stopped = isStopped;
    }
  }

  /** A finished job must be kept this long. It is 0 if their number can exceed its bound. */
  long finishedRetentionMillis = 24 * 3_600_000;

  private final Clients clients;
  private final Map<String, ExpectedJob> jobs = new HashMap<>();

  // Injected damage removed the job's record or spec. The model resumes at its next submission.
  private final Set<String> damagedNames = new HashSet<>();

  JobModel(Clients clients) {
    this.clients = clients;
  }

  void forgetJobs() {
    jobs.clear();
    damagedNames.clear();
  }

  void checkEntry(Entry entry, ClusterState before, ClusterState after) {
    Set<String> changedNames = new TreeSet<>();
    Map<String, Job> recordsByName = new HashMap<>();
    List<Transaction> transactions = entry.getTransactionsList();
    for (int index = 0; index < transactions.size(); index++) {
      Transaction transaction = transactions.get(index);
      for (JobWrite write : transaction.getJobWritesList()) {
        if (write.getName().indexOf(JobSpecs.CHILD_SEPARATOR) < 0) {
          changedNames.add(write.getName());
          // A command's writes precede the record of its result.
          boolean byUser =
              transactions.subList(index + 1, transactions.size()).stream()
                      .filter(later -> later.getIdempotencyRecordsCount() > 0)
                      .limit(1)
                      .anyMatch(later -> isRevertOf(later, write))
                  || (index + 1 < transactions.size()
                      && isReleaseAudit(transactions.get(index + 1)));
          Job record =
              recordsByName.getOrDefault(write.getName(), getRecord(before, write.getName()));
          checkType(write, record);
          followWrite(transaction, write, byUser, record, entry.getProposedAtMs());
          recordsByName.put(
              write.getName(),
              write.getDeleteJob()
                  ? Job.getDefaultInstance()
                  : write.hasJob() ? write.getJob() : record);
        }
      }
      if (isReleaseAudit(transaction)) {
        followReleaseChange(transaction.getAudit().getRecords(0), before, after);
      }
      for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
        Clients.Write write = clients.findWrite(record.getKey());
        if (write != null && record.getResult().getCode() != Code.PREDECESSOR_UNKNOWN) {
          Function<String, Job> getRecord =
              name -> recordsByName.getOrDefault(name, getRecord(before, name));
          changedNames.add(followCommand(write.command, record.getResult(), getRecord));
        }
      }
    }
    changedNames.removeAll(damagedNames);
    changedNames.forEach(name -> checkJob(name, after.findVisibleJob(name)));
  }

  private static boolean isReleaseAudit(Transaction transaction) {
    return transaction.getAudit().getRecordsList().stream()
        .anyMatch(record -> record.getDetail().startsWith("release="));
  }

  /** A release must submit what was uploaded or saved for the job, and only once. */
  private void followReleaseChange(AuditRecord audit, ClusterState before, ClusterState after) {
    if (audit.getAction().equals("promote_job")) {
      return;
    }
    String name = audit.getSubject();
    Release release = after.getReleases().findRelease(audit.getDetail().split("[= ]", -1)[1]);
    ReleaseChange change =
        before.getReleases().findChange(release.getParameters().getChangeSetId(), name);
    if (change == null || !Releases.isPending(change, release.getNumber())) {
      throw new Violation("job=%s has no pending change in release=%s", name, release.getName());
    }
    applyCommand(
        name,
        change.hasInput()
            ? Command.newBuilder()
                .setPutJob(
                    Releases.createPut(
                        before, release.getParameters().getChangeSetId(), change.getInput()))
                .build()
            : Jobs.stopJob(name, change.getAction() == ReleaseChange.Action.PURGE).build(),
        CommandResult.newBuilder().setJobVersion(audit.getJobVersion()).build());
  }

  private static Job getRecord(ClusterState state, String name) {
    JobState job = state.findJob(name);
    return job == null ? Job.getDefaultInstance() : job.record();
  }

  private void checkType(JobWrite write, Job oldRecord) {
    ExpectedJob job = jobs.get(write.getName());
    if (job != null
        && write.getPutVersionsCount() > 0
        && job.forbidsTypeOf(write.getPutVersions(0).getSpec(), oldRecord)) {
      throw new Violation("the type of the live job=%s has changed", write.getName());
    }
  }

  private boolean isRevertOf(Transaction transaction, JobWrite jobWrite) {
    for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
      Clients.Write write = clients.findWrite(record.getKey());
      return write != null
          && record.getResult().getCode() == Code.APPLIED
          && record.getResult().getJobVersion() == jobWrite.getJob().getVersion()
          && write.command.getRevertJob().getName().equals(jobWrite.getName());
    }
    return false;
  }

  /**
   * Follows the changes that no user asks for: damage, collection, automatic reverts, and restarts
   * for a changed template.
   */
  private void followWrite(
      Transaction transaction, JobWrite write, boolean byUser, Job oldRecord, long nowMillis) {
    ExpectedJob job = jobs.get(write.getName());
    if (Damage.removesJobRecords(transaction, write)) {
      damagedNames.add(write.getName());
      jobs.remove(write.getName());
    } else if (job != null && write.getDeleteJob() && oldRecord.getFinishedAtMs() != 0) {
      if (nowMillis - oldRecord.getFinishedAtMs() < finishedRetentionMillis) {
        throw new Violation(
            "job=%s with finishedAtMs=%d is collected at nowMillis=%d",
            write.getName(), oldRecord.getFinishedAtMs(), nowMillis);
      }
      jobs.remove(write.getName());
    } else if (job != null && !byUser && write.getPutVersionsCount() > 0) {
      JobVersion version = write.getPutVersions(0);
      long restoredVersion = version.getRevertedToVersion();
      if (restoredVersion != 0 && job.getSpec().getUpdate().getAutoRevert()) {
        if (restoredVersion != oldRecord.getStableVersion()
            || oldRecord.getRollout().getStatus() == Rollout.Status.SUCCEEDED) {
          throw new Violation(
              "job=%s with record={%s} is reverted to version=%d without a command",
              write.getName(), CommittedLog.formatMessage(oldRecord), restoredVersion);
        }
        job.addVersion(
            restoredVersion <= job.lastUnknownVersion
                ? version.getSpec()
                : job.buildRevertedSpec(restoredVersion, version.getSpec()),
            false);
      } else if (version.getSpec().getRestartId() == version.getVersion()
          && job.getSpec().getTask().getFilesList().stream()
              .anyMatch(file -> file.getOnChange().equals("restart"))) {
        job.addVersion(job.getSpec().toBuilder().setRestartId(job.version + 1).build(), false);
      }
    }
    if (job != null) {
      job.deletedVersions.addAll(write.getDeletedVersionsList());
    }
  }

  /** Returns the name of the job that {@code command} concerns, or an empty string. */
  private String followCommand(
      Command command, CommandResult result, Function<String, Job> getRecord) {
    String name =
        command.getPutJob().getSpec().getName()
            + command.getScaleJob().getName()
            + command.getStopJob().getName()
            + command.getRevertJob().getName();
    if (result.getCode() == Code.INTERNAL_ERROR) {
      throw new Violation("P4: command {%s} failed: %s", command, result.getMessage());
    }
    if (command.hasPutJob() && result.getCode() == Code.APPLIED && damagedNames.remove(name)) {
      var job = new ExpectedJob();
      job.version = result.getJobVersion() - 1;
      job.lastUnknownVersion = job.version;
      jobs.put(name, job);
    } else if (name.isEmpty() || damagedNames.contains(name)) {
      return name;
    } else {
      checkResultCode(name, command, result, getRecord.apply(name));
    }
    if (result.getCode() == Code.APPLIED) {
      applyCommand(name, command, result);
    }
    return name;
  }

  private void checkResultCode(String name, Command command, CommandResult result, Job record) {
    ExpectedJob job = jobs.get(name);
    long revertVersion = command.getRevertJob().getVersion();
    PutJob put = command.getPutJob();
    boolean conflicts =
        put.hasExpectedVersion() && put.getExpectedVersion() != (job == null ? 0 : job.version);
    boolean valid =
        switch (result.getCode()) {
          case APPLIED -> !conflicts && (job != null || command.hasPutJob());
          case UNCHANGED ->
              switch (command.getKindCase()) {
                case STOP_JOB -> job == null || (job.stopped && !command.getStopJob().getPurge());
                case PUT_JOB ->
                    job != null
                        && !job.stopped
                        && PackedSpec.pack(job.getSpec())
                            .spec()
                            .equals(PackedSpec.pack(put.getSpec()).spec());
                case SCALE_JOB ->
                    job != null && job.getSpec().getCount() == command.getScaleJob().getCount();
                default -> job != null && !job.stopped && job.mayEqualCurrentSpec(revertVersion);
              };
          case NOT_FOUND ->
              job == null
                  ? command.hasRevertJob() || command.hasScaleJob()
                  : command.hasRevertJob() && !job.mustRetainVersion(revertVersion);
          case CONFLICT ->
              conflicts
                  || (job != null
                      && switch (command.getKindCase()) {
                        case SCALE_JOB -> job.stopped;
                        case PUT_JOB -> job.forbidsTypeOf(put.getSpec(), record);
                        case REVERT_JOB ->
                            job.isUnknownVersion(revertVersion)
                                || job.forbidsTypeOf(
                                    job.specsByVersion.getOrDefault(revertVersion, job.getSpec()),
                                    record);
                        default -> false;
                      });
          case INVALID ->
              switch (command.getKindCase()) {
                case PUT_JOB -> mayDependOn(put.getSpec(), name);
                case REVERT_JOB ->
                    job != null
                        && (job.isUnknownVersion(revertVersion)
                            || (job.specsByVersion.containsKey(revertVersion)
                                && mayDependOn(job.specsByVersion.get(revertVersion), name)));
                case SCALE_JOB -> job != null && job.getSpec().getType() == JobType.SYSTEM;
                default -> false;
              };
          default -> false;
        };
    if (!valid) {
      throw new Violation("command {%s} has the impossible result {%s}", command, result);
    }
  }

  /** Returns whether the dependencies of {@code spec} lead to the job {@code name} or to damage. */
  private boolean mayDependOn(JobSpec spec, String name) {
    Traverser<String> traverser =
        Traverser.forGraph(other ->
            jobs.containsKey(other) ? jobs.get(other).getSpec().getDependsOnList() : List.of());
    return Iterables.any(
        traverser.breadthFirst(spec.getDependsOnList()),
        other -> other.equals(name) || damagedNames.contains(other));
  }

  private void applyCommand(String name, Command command, CommandResult result) {
    if (command.getStopJob().getPurge()) {
      jobs.remove(name);
      return;
    }
    ExpectedJob job = jobs.computeIfAbsent(name, _ -> new ExpectedJob());
    JobSpec spec =
        switch (command.getKindCase()) {
          case PUT_JOB -> command.getPutJob().getSpec();
          case SCALE_JOB ->
              job.getSpec().toBuilder().setCount(command.getScaleJob().getCount()).build();
          case REVERT_JOB -> job.specsByVersion.get(command.getRevertJob().getVersion());
          default -> job.getSpec();
        };
    job.addVersion(spec, command.hasStopJob());
    if (spec == null) {
      // The restored version is from before injected damage.
      damagedNames.add(name);
      jobs.remove(name);
    } else if (result.getJobVersion() != job.version) {
      throw new Violation(
          "job=%s got version=%d, expected=%d", name, result.getJobVersion(), job.version);
    }
  }

  private void checkJob(String name, JobState actual) {
    ExpectedJob expected = jobs.get(name);
    boolean matches =
        (expected == null || actual == null)
            ? (expected == null && actual == null)
            : (expected.version == actual.record().getVersion()
                && expected.stopped == actual.record().getStopped()
                && actual.getSpec().equals(PackedSpec.pack(expected.getSpec()).spec()));
    if (!matches) {
      throw new Violation(
          "P1: job=%s is {%s}, and its commands give version=%s",
          name,
          actual == null ? null : actual.record(),
          expected == null ? null : expected.version);
    }
  }
}
