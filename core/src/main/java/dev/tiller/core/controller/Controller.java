package dev.tiller.core.controller;

import com.google.common.primitives.Ints;
import dev.tiller.core.controller.commands.Admission;
import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.controller.commands.CommandRecords;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.controller.commands.DownloadReports;
import dev.tiller.core.controller.commands.EarlierTaskReports;
import dev.tiller.core.controller.commands.IdentityProviders;
import dev.tiller.core.controller.commands.JobCommands;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.controller.commands.MembershipRequests;
import dev.tiller.core.controller.commands.NamespaceCommands;
import dev.tiller.core.controller.commands.SecretCommands;
import dev.tiller.core.controller.commands.SigningKeyCommands;
import dev.tiller.core.controller.commands.TaskReports;
import dev.tiller.core.controller.commands.TokenCommands;
import dev.tiller.core.controller.commands.TokenSweep;
import dev.tiller.core.controller.commands.VolumeCommands;
import dev.tiller.core.controller.commands.VolumeReports;
import dev.tiller.core.controller.commands.WorkerCommands;
import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.partition.SubmittedCommand;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.controller.releases.ReleaseCommands;
import dev.tiller.core.controller.releases.ReleaseRoller;
import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.jobs.repair.JobRepair;
import dev.tiller.core.leases.ClearedAttestations;
import dev.tiller.core.leases.Epochs;
import dev.tiller.core.leases.LeaseMonitor;
import dev.tiller.core.leases.UnknownWorkers;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.ListMapper;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The leader's policy for one term. Every method reads and writes the {@link ProposedState}; the
 * caller proposes its entries. All memory here can be recovered from the state. Confined to one
 * thread.
 */
public final class Controller {
  private final ProposedState proposed;
  private final WorkQueue work;
  private final SharedJobQueue queue;
  private final Steps steps;
  private final WorkRounds scheduler;
  private final PlacementQueue placements;
  private final JobCommands jobCommands;
  private final VolumeCommands volumeCommands;
  private final WorkerCommands workerCommands;
  private final LeaseMonitor leaseMonitor;
  private final long termMarkId;
  private final long firstSequence;
  private final KeyRetention keyRetention;
  private final TokenSweep tokenSweep;
  private final ReleaseRoller releases;
  private @Nullable PartitionedRounds partitions;

  public Controller(
      ProposedState proposed,
      PlannerPool pool,
      RandomGenerator random,
      ControllerCounters counters) {
    this(proposed, pool, random, counters, StepListener.NONE);
  }

  public Controller(
      ProposedState proposed,
      PlannerPool pool,
      RandomGenerator random,
      ControllerCounters counters,
      StepListener listener) {
    this.proposed = proposed;
    this.steps = new Steps(proposed, listener);
    this.work = new WorkQueue(proposed, counters.shares);
    this.queue = new SharedJobQueue(proposed, work);
    this.scheduler = new WorkRounds(proposed, queue, work, steps, pool, counters);
    this.placements = scheduler.getPlacements();
    this.jobCommands = new JobCommands(proposed, queue);
    this.volumeCommands = new VolumeCommands(proposed, queue);
    this.workerCommands =
        new WorkerCommands(
            proposed,
            new TaskReports(
                proposed,
                queue,
                work::chargeJob,
                scheduler.getTrackedJobs(),
                placements.getFaultyWorkers(),
                counters));
    this.leaseMonitor = new LeaseMonitor(proposed, queue, counters);
    this.firstSequence = proposed.getSequence();
    proposed.recordStaleRenewals();
    this.termMarkId = random.nextLong() | 1;
    this.keyRetention = new KeyRetention(proposed);
    this.tokenSweep = new TokenSweep(proposed);
    this.releases = new ReleaseRoller(proposed, work, steps, this::decideGuarded);
    scheduler.recoverQueue();
  }

  /** Names the datacenters that were not lost with the previous leader. */
  public void setHeardDatacenters(Set<String> names) {
    proposed.setHeardDatacenters(names);
  }

  /** Queues those of {@code jobNames} that seem to need something, ahead of the recovery scan. */
  public void queueUnsettledJobs(Iterable<String> jobNames) {
    jobNames.forEach(scheduler.getRecoveryScan()::queueIfUnsettled);
  }

  /**
   * Runs the job steps of each round by partition, on the threads of {@code mapper}, if they are
   * estimated to cost more than {@code minCost}. The decisions do not depend on those threads.
   * Without this call each step runs at its turn.
   */
  public void partitionRounds(ListMapper mapper, int minCost) {
    partitions =
        new PartitionedRounds(
            scheduler.getComponents(), keyRetention, this::decideSerially, mapper, minCost);
    scheduler.setPartitions(partitions);
  }

  /**
   * Decides the command now, or in a later {@link #scheduleJobs}. The caller must call that before
   * it seals the open entry.
   */
  public void submitCommand(SubmittedCommand submitted) {
    if (partitions == null) {
      decideSerially(submitted);
    } else {
      partitions.addCommand(submitted);
    }
  }

  /** Returns whether the current round has room for another user's command. */
  public boolean acceptsCommand() {
    return !proposed.isEntryFull() && (partitions == null || partitions.acceptsStep());
  }

  public boolean acceptsWorkerBatch() {
    return !proposed.isEntryFull() && (partitions == null || partitions.acceptsReports());
  }

  /** Returns whether a command with {@code key} has been submitted, and awaits its decision. */
  public boolean isUndecided(IdempotencyKey key) {
    return partitions != null && partitions.isUndecided(key);
  }

  /** Decides at once. That keeps the order of commands only if its key already has a record. */
  public void decideSerially(SubmittedCommand submitted) {
    int startBytes = proposed.getEntryBytes();
    CommandResult result =
        decideCommand(
            submitted.command(),
            submitted.originId(),
            submitted.acceptedSequence(),
            submitted.isLate().getAsBoolean());
    submitted.onDecided().accept(result, proposed.getEntryBytes() - startBytes);
  }

  /** Decides a command that is not late. */
  public CommandResult decideCommand(Command command, int originId, long acceptedSequence) {
    return decideCommand(command, originId, acceptedSequence, false);
  }

  /**
   * Decides {@code command}. The result holds only if the open entry applies.
   *
   * @param acceptedSequence the sequence that server {@code originId} had applied when it accepted
   *     the command
   * @param isLate whether the command is too old to have an effect. The reports of a batch still
   *     count, because their numbers order them
   */
  public CommandResult decideCommand(
      Command command, int originId, long acceptedSequence, boolean isLate) {
    steps.beginStep(
        command.hasWorkerBatch() ? "server " + originId : Commands.describeCommand(command));
    CommandResult result = decideOnce(command, acceptedSequence, isLate);
    scheduler.getBulkWindow().recordReports(command.getWorkerBatch());
    steps.endStep(command.hasWorkerBatch() ? StepKind.WORKER_BATCH : StepKind.COMMAND);
    return result;
  }

  private CommandResult decideOnce(Command command, long acceptedSequence, boolean isLate) {
    if (isLate
        && command.getWorkerBatch().getRenewalsCount()
                + command.getWorkerBatch().getRegistrationsCount()
            > 0) {
      Command.Builder stripped = command.toBuilder();
      stripped.getWorkerBatchBuilder().clearRenewals().clearRegistrations();
      decideGuarded(stripped.build());
      return Results.createError(Code.UNAVAILABLE, "the batch's renewals were delayed");
    }
    if (command.getWorkerBatch().getRenewalsCount() > 0 && acceptedSequence < firstSequence) {
      proposed.recordStaleRenewals();
    }
    if (!command.hasIdempotencyKey()) {
      return isLate && !command.hasWorkerBatch() && !command.hasReadBarrier()
          ? Results.LATE
          : decideGuarded(command);
    }
    long commandHash = CommandRecords.hashCommand(command);
    IdempotencyRecord earlier =
        proposed.getState().findIdempotencyRecord(command.getIdempotencyKey());
    if (earlier != null) {
      return earlier.getCommandHash() == commandHash
          ? earlier.getResult()
          : Results.createError(Code.INVALID, "Idempotency-Key was used for another request");
    }
    if (isLate || acceptedSequence < proposed.getState().getPreviousGeneration().firstSequence()) {
      return Results.LATE;
    }
    CommandResult result = decideGuarded(command);
    CommandRecords.writeRecords(proposed, keyRetention, command, commandHash, result);
    return result;
  }

  private CommandResult decideGuarded(Command command) {
    proposed.setTokenName(command.getAudit().getTokenName());
    CommandResult result =
        runGuarded("command:" + command.getKindCase(), () -> decideAndAnnounce(command));
    proposed.setTokenName("");
    return result;
  }

  private CommandResult decideAndAnnounce(Command command) {
    CommandResult result = Admission.decideWithinBudget(proposed, command, this::decideIfPermitted);
    String jobName = Commands.getJobName(command);
    JobState job =
        result.getCode() == Code.APPLIED && queue.isDirty(jobName)
            ? placements.findUnannouncedSystemJob(proposed.getState(), jobName)
            : null;
    if (job != null) {
      scheduler.getComponents().reconciler().announceSystemJob(job);
    }
    return result;
  }

  private CommandResult decideIfPermitted(Command command) {
    CommandResult refusal = CommandConditions.findRefusal(proposed.getState(), command);
    return refusal != null
        ? refusal
        : NamespaceCommands.decideWithinLimits(proposed, command, this::dispatchCommand);
  }

  private CommandResult dispatchCommand(Command command) {
    return switch (command.getKindCase()) {
      case PUT_JOB,
          SCALE_JOB,
          STOP_JOB,
          REVERT_JOB,
          PROMOTE_JOB,
          REBALANCE_JOB,
          RESTART_JOB,
          STOP_TASK,
          DISPATCH_JOB ->
          jobCommands.decideCommand(command);
      case DELETE_VOLUME -> volumeCommands.deleteVolume(command.getDeleteVolume());
      case ADOPT_VOLUME -> volumeCommands.adoptVolume(command.getAdoptVolume());
      case SET_CLUSTER_RESOURCE ->
          ClusterResources.setLimit(proposed, command.getSetClusterResource());
      case CORDON_WORKER -> workerCommands.cordonWorker(command.getCordonWorker());
      case DRAIN_WORKER -> workerCommands.drainWorker(command.getDrainWorker());
      case REMOVE_WORKER -> removeWorker(command.getRemoveWorker());
      case RELEASE -> ReleaseCommands.decideCommand(proposed, command);
      case PUT_SECRET -> SecretCommands.putSecret(proposed, command.getPutSecret());
      case DELETE_SECRET -> SecretCommands.deleteSecret(proposed, command.getDeleteSecret());
      case RELEASE_HOLD -> Epochs.confirmRelease(proposed);
      case ENROL_WORKER -> workerCommands.enrolWorker(command.getEnrolWorker());
      case WORKER_BATCH -> recordBatchOrItsParts(command.getWorkerBatch());
      case REVOKE_WORKER -> workerCommands.revokeWorker(command.getRevokeWorker());
      case PUT_TOKEN -> TokenCommands.putToken(proposed, command);
      case PUT_IDENTITY_PROVIDER ->
          IdentityProviders.putProvider(proposed, command.getPutIdentityProvider());
      case DELETE_IDENTITY_PROVIDER ->
          IdentityProviders.deleteProvider(proposed, command.getDeleteIdentityProvider());
      case ROTATE_SIGNING_KEY ->
          SigningKeyCommands.rotateKey(proposed, command.getRotateSigningKey());
      case REENCRYPT_SECRETS ->
          SecretCommands.reencryptSecrets(proposed, command.getReencryptSecrets());
      case REVOKE_TOKEN -> TokenCommands.revokeToken(proposed, command.getRevokeToken());
      case RECORD_INCIDENT -> {
        if (UnknownWorkers.isRedundant(
            proposed.getState(), command.getRecordIncident(), proposed.getWallMillis())) {
          yield Results.UNCHANGED;
        }
        proposed.recordIncident(command.getRecordIncident());
        yield Results.APPLIED;
      }
      case REPAIR_JOB -> repairJob(command.getRepairJob().getName());
      case BEGIN_BATCH ->
          CommandResult.newBuilder()
              .setCode(Code.BATCH_BEGUN)
              .setReply(command.getBeginBatch().getReply())
              .build();
      case READ_BARRIER -> Results.UNCHANGED;
      case RECORD_AUDIT -> MembershipRequests.createAuditResult(proposed, command.getRecordAudit());
      case PUT_NAMESPACE ->
          NamespaceCommands.putNamespace(
              proposed, volumeCommands, command.getPutNamespace(), command.getRetainedLimits());
      case DELETE_NAMESPACE ->
          NamespaceCommands.deleteNamespace(
              proposed, volumeCommands, command.getDeleteNamespace().getName());
      case ADD_SERVER, REMOVE_SERVER, TRANSFER_LEADER, KIND_NOT_SET ->
          Results.createError(
              Code.INVALID, "the leader does not know command=%s", command.getKindCase());
    };
  }

  private CommandResult removeWorker(RemoveWorker command) {
    // One command declares one machine off: the member, if the name has one.
    WorkerState worker = proposed.getState().findWorker(command.getName());
    boolean isMember = worker != null && !worker.isUnenrolled();
    CommandResult result = leaseMonitor.removeWorker(command);
    if (!isMember && command.getForce() && UnknownWorkers.declareOff(proposed, command.getName())) {
      result = Results.APPLIED;
    }
    if (result.getCode() == Code.APPLIED) {
      volumeCommands.recordRemoval(command);
      return result.toBuilder().setReply(command.getReply()).build();
    }
    return result;
  }

  /** Every leader would fail the same item, and with it the renewals of the whole batch. */
  private CommandResult recordBatchOrItsParts(WorkerBatch batch) {
    CommandResult result = runGuarded("command:WORKER_BATCH", () -> recordBatch(batch));
    if (result.getCode() != Code.INTERNAL_ERROR) {
      return result;
    }
    for (WorkerBatch part : BatchParts.splitBatch(batch)) {
      var _ = steps.tryDecision(() -> recordBatch(part));
    }
    return Results.APPLIED;
  }

  private CommandResult recordBatch(WorkerBatch batch) {
    batch
        .getEarlierTaskReportsList()
        .forEach(report -> EarlierTaskReports.recordReport(proposed, queue, report));
    CommandResult result = workerCommands.recordBatch(batch);
    batch
        .getVolumeReportsList()
        .forEach(report -> VolumeReports.recordReport(proposed, queue, report));
    batch
        .getDownloadReportsList()
        .forEach(report -> DownloadReports.recordReport(proposed, queue, report));
    return result;
  }

  private CommandResult repairJob(String name) {
    JobState job = proposed.getState().findJob(name);
    if (job == null || !JobRepair.repairJob(proposed, job)) {
      return Results.UNCHANGED;
    }
    placements.retryJob(name);
    return Results.APPLIED;
  }

  /** A decision that throws is rolled back and reported; it fails no other. */
  private CommandResult runGuarded(String subject, Supplier<CommandResult> decision) {
    CommandResult[] result = {Results.UNCHANGED};
    String failure = steps.tryDecision(() -> result[0] = decision.get());
    if (failure == null) {
      return result[0];
    }
    proposed.recordIncident(Incident.Kind.TRANSACTION_REJECTED, subject, failure);
    return Results.createError(Code.INTERNAL_ERROR, "%s", failure);
  }

  public void recordStateBudget(long budgetBytes) {
    Admission.recordBudget(proposed, budgetBytes);
  }

  /**
   * Lets at most {@code count} starts and stops of bulk work await their workers' reports. Without
   * this call there is no limit, for a controller whose workers or clock are simulated step by
   * step.
   */
  public void limitBulkOrders(int count) {
    scheduler.getBulkWindow().setMaxOrderCount(count);
  }

  /** Call it after the command that {@code plan} came with has been applied. */
  public void addEarlyPlan(int serverId, EarlyPlan plan) {
    placements.addEarlyPlan(serverId, plan);
  }

  public void addPlan(Plan plan) {
    placements.addPlan(plan);
  }

  /** Plans the jobs that {@code serverId} was asked to plan, without waiting for their timeout. */
  public void abandonEvaluations(int serverId) {
    placements.abandonEvaluations(serverId);
  }

  /**
   * Takes one round of bounded steps. Returns whether another round may find work before the open
   * entry is sealed; bulk work may also wait for the next entry.
   */
  public boolean scheduleJobs() {
    long startWork = proposed.getWork();
    boolean moreLeases =
        leaseMonitor.isScanning() && steps.runStep(StepKind.LEASES, this::expireLeases);
    return scheduler.scheduleJobs(proposed.getWork() - startWork) || moreLeases;
  }

  private boolean expireLeases() {
    leaseMonitor.expireLeases();
    return true;
  }

  /** Handles elapsed time. Call it every few milliseconds. */
  public void handleTimers(Supplier<List<Attestation>> attestations) {
    steps.runStep(
        StepKind.TIMERS,
        () -> {
          placements.handleTimers();
          if (leaseMonitor.isScanDue()) {
            leaseMonitor.scanWorkers(attestations.get());
          }
          return true;
        });
    steps.runStep(StepKind.COLLECTION, keyRetention::advanceGeneration);
    steps.runStep(StepKind.COLLECTION, tokenSweep::rewriteTokens);
    releases.handleTimers();
  }

  /**
   * Records this term and the log's {@code epoch}, unless the proposed state has them. Call it
   * before any other decision on a new or restarted proposed state.
   */
  public void recordHistory(long epoch, int maxLeaseMillis) {
    Epochs.recordHistory(proposed, epoch, termMarkId, maxLeaseMillis);
    recordClusterInfo(proposed.getState().getClusterInfo().getMembersList(), 0);
  }

  /** Records the log's membership, and raises the feature level to one that all servers know. */
  public void recordClusterInfo(List<Member> members, int commonFeatureLevel) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    int featureLevel =
        Ints.max(FeatureLevels.MIN_WRITTEN, info.getFeatureLevel(), commonFeatureLevel);
    boolean sameMembers = info.getMembersList().equals(members);
    if (featureLevel >= 3 && info.getClusterId() == 0) {
      info = ForgottenVolumes.assignClusterId(proposed.getState(), termMarkId);
    } else if (sameMembers && info.getFeatureLevel() == featureLevel) {
      return;
    }
    if (KeyRetention.hasLevel1Records(proposed.getState())) {
      info = info.toBuilder().setLegacyKeysSequence(proposed.getSequence()).build();
    }
    proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(
                info.toBuilder()
                    .clearMembers()
                    .addAllMembers(members)
                    .setGeneration(sameMembers ? info.getGeneration() : proposed.getSequence())
                    .setFeatureLevel(featureLevel))
            .build());
  }

  /** Queues again the jobs that {@code entry}, which will not apply, had changed. */
  public void retryEntry(Entry entry) {
    leaseMonitor.forgetCheckedWorkers();
    keyRetention.restartCopying();
    tokenSweep.restartSweep();
    releases.retryEntry(entry);
    for (Transaction transaction : entry.getTransactionsList()) {
      for (JobWrite write : transaction.getJobWritesList()) {
        placements.retryJob(write.getName());
      }
    }
  }

  /** See {@link LeaseMonitor#setClearedAttestations}. */
  public void setClearedAttestations(List<ClearedAttestations> cleared) {
    leaseMonitor.setClearedAttestations(cleared);
  }

  public List<Long> getRequestedElapsedMillis() {
    return leaseMonitor.getRequestedElapsedMillis();
  }

  /** Returns how many jobs are dirty or with a planner. */
  public int getQueuedJobCount() {
    return queue.size() + placements.getPlanningJobCount();
  }

  /** Users' commands wait there too, so that {@link #scheduleJobs} decides them in their turn. */
  public WorkQueue getWorkQueue() {
    return work;
  }

  public int getBlockedJobCount() {
    return placements.getBlockedJobCount();
  }
}
