package dev.tiller.core.controller.releases;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.releases.ChangeSetState;
import dev.tiller.core.state.releases.ReleaseStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides users' commands on releases. Each writes few records; {@link ReleaseRoller} follows. */
public final class ReleaseCommands {
  /** An upload is deleted this long after its last part. */
  public static final long UPLOAD_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** A new leader visits all in one step. */
  private static final int MAX_RELEASE_COUNT = 10_000;

  private static final int MAX_CHANGE_COUNT = 500_000;

  private final ProposedState proposed;
  private final String name;
  private final ReleaseStore store;

  private ReleaseCommands(ProposedState proposed, String name) {
    this.proposed = proposed;
    this.name = name;
    this.store = proposed.getState().getReleases();
  }

  public static CommandResult decideCommand(ProposedState proposed, Command request) {
    ReleaseCommand command = request.getRelease();
    var commands = new ReleaseCommands(proposed, command.getName());
    Release release = commands.store.findRelease(command.getName());
    CommandResult refusal = commands.findAccessRefusal(request, release);
    if (refusal != null) {
      return refusal;
    }
    long number = release == null ? 0 : release.getNumber();
    if (command.hasExpectedNumber() && command.getExpectedNumber() != number) {
      return Results.createError(
          Code.CONFLICT,
          "release=%s has number=%d, expected=%d",
          command.getName(),
          number,
          command.getExpectedNumber());
    }
    return switch (command.getKindCase()) {
      case STAGE -> commands.stageChanges(command.getStage());
      case DISCARD_UPLOAD -> commands.discardUpload(command.getDiscardUpload());
      case START -> commands.startRelease(release, command.getStart());
      case HALT -> release == null ? commands.createNotFound() : commands.haltRelease(release);
      case PROMOTE ->
          release == null ? commands.createNotFound() : commands.promoteCanaries(release);
      case DELETE -> release == null ? Results.UNCHANGED : commands.deleteRelease(release);
      case KIND_NOT_SET ->
          Results.createError(Code.INVALID, "the leader does not know this command of a release");
    };
  }

  /** Changing a release takes access to its namespace and to those of all its jobs. */
  private @Nullable CommandResult findAccessRefusal(Command request, @Nullable Release release) {
    ClusterState state = proposed.getState();
    Set<String> namespaces = new LinkedHashSet<>(List.of(Namespaces.getNamespace(name)));
    namespaces.addAll(request.getRelease().getStart().getParameters().getNamespacesList());
    if (release != null) {
      namespaces.addAll(release.getParameters().getNamespacesList());
    }
    Token token = state.findToken(request.getTokenHash());
    for (String namespace : namespaces) {
      if (token != null && !Namespaces.isPermitted(token, namespace)) {
        return Results.createError(
            Code.FORBIDDEN,
            "release=%s has jobs in namespace=%s, to which the token has no access",
            name,
            namespace);
      } else if (state.getNamespaces().findNamespace(namespace) == null) {
        return Results.createError(Code.NOT_FOUND, "namespace=%s does not exist", namespace);
      }
    }
    return null;
  }

  private CommandResult stageChanges(ReleaseCommand.Stage command) {
    ChangeSetState set = store.findChangeSet(command.getChangeSetId());
    if (command.getChangesCount() == 0) {
      return Results.UNCHANGED;
    } else if (set != null && !set.isUpload()) {
      return Results.createError(
          Code.CONFLICT, "this upload of release=%s has been applied already", name);
    } else if (set != null && set.changes().size() + command.getChangesCount() > MAX_CHANGE_COUNT) {
      return Results.createError(
          Code.INVALID, "an upload may have at most %d changes", MAX_CHANGE_COUNT);
    }
    ChangeSet.Builder record =
        ChangeSet.newBuilder()
            .setId(command.getChangeSetId())
            .setReleaseName(name)
            .setExpiresAtMs(proposed.getWallMillis() + UPLOAD_TIMEOUT_MILLIS);
    commitWrite(
        ReleaseWrite.newBuilder()
            .addSetWrites(
                ChangeSetWrite.newBuilder()
                    .setSet(record)
                    .addAllPutChanges(command.getChangesList())));
    return Results.UNCHANGED;
  }

  private CommandResult discardUpload(String id) {
    ChangeSetState set = store.findChangeSet(id);
    if (set != null && set.isUpload()) {
      commitWrite(ReleaseWrite.newBuilder().addDeletedSetIds(id));
    }
    return Results.UNCHANGED;
  }

  private CommandResult startRelease(@Nullable Release stored, ReleaseCommand.Start command) {
    ReleaseParameters parameters = command.getParameters();
    if (parameters.getRevert() && stored != null && Releases.isReverting(stored)) {
      return Results.createJobResult(Code.APPLIED, stored.getNumber());
    }
    CommandResult refusal =
        stored != null && revertsCheckedApply(stored, command)
            ? null
            : findStartConflict(name, stored, command.getExpectedGeneration());
    if (refusal != null) {
      return refusal;
    } else if (stored == null && store.releases().size() >= MAX_RELEASE_COUNT) {
      return Results.createError(
          Code.CONFLICT, "the limit of %d releases is reached", MAX_RELEASE_COUNT);
    }
    Release old = Objects.requireNonNullElse(stored, Release.getDefaultInstance());
    ReleaseWrite.Builder write = ReleaseWrite.newBuilder();
    if (old.getGeneration() != command.getExpectedGeneration()) {
      // The apply may have changed jobs of further namespaces since the check.
      Set<String> namespaces = new TreeSet<>(parameters.getNamespacesList());
      namespaces.addAll(old.getParameters().getNamespacesList());
      parameters = parameters.toBuilder().clearNamespaces().addAllNamespaces(namespaces).build();
    } else if (parameters.getRevert()
        && parameters.getChangeCount() == 0
        && old.getStatus() == Release.Status.SUCCEEDED) {
      return Results.createJobResult(Code.UNCHANGED, old.getNumber());
    } else if (!parameters.getRevert()) {
      refusal = findUploadConflict(store, parameters.getChangeSetId(), parameters.getChangeCount());
      if (refusal != null) {
        return refusal;
      }
      write
          .addSetWritesBuilder()
          .getSetBuilder()
          .setId(parameters.getChangeSetId())
          .setReleaseName(name);
    }
    String oldSetId = old.getParameters().getChangeSetId();
    if (stored != null
        && !oldSetId.equals(old.getUndoSetId())
        && !oldSetId.equals(parameters.getChangeSetId())) {
      write.addDeletedSetIds(oldSetId);
    }
    Release.Builder release =
        Release.newBuilder()
            .setName(name)
            .setNumber(old.getNumber() + 1)
            .setGeneration(old.getGeneration() + 1)
            .setParameters(parameters)
            .setTokenName(proposed.getTokenName())
            .setStartedAtMs(proposed.getWallMillis())
            .setUndoSetId(old.getUndoSetId())
            .setUndoNumber(old.getUndoNumber())
            .setSucceededNumber(old.getSucceededNumber())
            .addAllEarlierSucceededNumbers(old.getEarlierSucceededNumbersList())
            // Until a revert has succeeded, its remaining changes lead to the last complete state.
            .setUndoSetClosed(old.getUndoSetClosed() && !parameters.getRevert());
    if (!parameters.getRevert()
        && parameters.getCreateCount() + parameters.getUpdateCount() + parameters.getPruneCount()
            > 0) {
      // If this apply halts before its first change, a revert must not undo the one before it.
      openUndoSet(release, write);
    }
    commitWrite(write.setRelease(release).setStatusChanged(true));
    return CommandResult.newBuilder()
        .setJobVersion(release.getNumber())
        .setCreated(stored == null)
        .build();
  }

  /** Each submitted change raises the generation, so a running apply would outpace any check. */
  private static boolean revertsCheckedApply(Release release, ReleaseCommand.Start command) {
    long advanceCount = release.getGeneration() - command.getExpectedGeneration();
    return command.getParameters().getRevert()
        && !release.getParameters().getRevert()
        && release.getStatus() != Release.Status.DELETING
        && command.getParameters().getChangeSetId().equals(release.getUndoSetId())
        && advanceCount >= 0
        && advanceCount <= release.getStartedCount();
  }

  /**
   * Replaces the undo set, unless the release has not succeeded since that began. An apply that
   * halts does so also if it has changed nothing, so that its revert undoes no earlier apply.
   */
  static void openUndoSet(Release.Builder release, ReleaseWrite.Builder write) {
    if (release.getUndoSetClosed() || release.getUndoSetId().isEmpty()) {
      write.addDeletedSetIds(release.getUndoSetId());
      release
          .setUndoSetId(release.getName() + ":undo-" + release.getNumber())
          .setUndoNumber(release.getNumber())
          .setUndoSetClosed(false);
    }
  }

  /** Returns why no apply or revert that has read {@code expectedGeneration} may start, or null. */
  private static @Nullable CommandResult findStartConflict(
      String name, @Nullable Release release, long expectedGeneration) {
    if (release != null && release.getStatus() == Release.Status.RUNNING) {
      return Results.createError(
          Code.CONFLICT,
          "release=%s is still rolling number=%d, by token=%s; wait for it, or halt it",
          name,
          release.getNumber(),
          release.getTokenName());
    } else if (release != null && release.getStatus() == Release.Status.DELETING) {
      return Results.createError(Code.CONFLICT, "release=%s is being deleted", name);
    }
    long generation = release == null ? 0 : release.getGeneration();
    return generation == expectedGeneration
        ? null
        : Results.createError(
            Code.CONFLICT,
            "another apply or revert has changed release=%s meanwhile: generation=%d, expected=%d",
            name,
            generation,
            expectedGeneration);
  }

  /** Returns why the upload {@code id} is not one of {@code expectedCount} changes, or null. */
  public static @Nullable CommandResult findUploadConflict(
      ReleaseStore store, String id, int expectedCount) {
    ChangeSetState set = store.findChangeSet(id);
    int count = set == null ? 0 : set.changes().size();
    if (set != null && !set.isUpload()) {
      return Results.createError(Code.CONFLICT, "the upload has been applied already");
    }
    return count == expectedCount
        ? null
        : Results.createError(
            Code.CONFLICT,
            "the upload has %d changes, expected=%d; it is incomplete, or has expired",
            count,
            expectedCount);
  }

  private CommandResult haltRelease(Release release) {
    if (!Releases.isUnfinished(release)) {
      return Results.UNCHANGED;
    }
    Release.Builder halted =
        release.toBuilder()
            .setStatus(Release.Status.HALTED)
            .setDetail("halted by token " + proposed.getTokenName())
            .setFinishedAtMs(proposed.getWallMillis());
    ReleaseWrite.Builder write = ReleaseWrite.newBuilder();
    openUndoSet(halted, write);
    commitWrite(write.setRelease(halted).setStatusChanged(true));
    return Results.APPLIED;
  }

  private CommandResult promoteCanaries(Release release) {
    if (!Releases.isUnfinished(release)) {
      return Results.createError(
          Code.CONFLICT, "release=%s has ended, so it has no canaries to promote", name);
    } else if (release.getPromotesCanaries()) {
      return Results.UNCHANGED;
    }
    Release.Builder promoted = release.toBuilder().setPromotesCanaries(true);
    if (release.getStatus() == Release.Status.AWAITING_PROMOTION) {
      promoted.setStatus(Release.Status.RUNNING);
    }
    commitWrite(
        ReleaseWrite.newBuilder()
            .setRelease(promoted)
            .setStatusChanged(promoted.getStatus() != release.getStatus()));
    return Results.APPLIED;
  }

  private CommandResult deleteRelease(Release release) {
    if (release.getStatus() == Release.Status.DELETING) {
      return Results.UNCHANGED;
    } else if (Releases.isUnfinished(release)) {
      return Results.createError(Code.CONFLICT, "release=%s has not ended; halt it first", name);
    }
    commitWrite(
        ReleaseWrite.newBuilder()
            .setRelease(release.toBuilder().setStatus(Release.Status.DELETING).clearUndoSetId())
            .addDeletedSetIds(release.getParameters().getChangeSetId())
            .addDeletedSetIds(release.getUndoSetId())
            .setStatusChanged(true));
    return Results.APPLIED;
  }

  private CommandResult createNotFound() {
    return Results.createError(Code.NOT_FOUND, "release=%s does not exist", name);
  }

  private void commitWrite(ReleaseWrite.Builder write) {
    commitWrite(proposed, write.setName(name));
  }

  static void commitWrite(ProposedState proposed, ReleaseWrite.Builder write) {
    int recordCount = write.getPutJobsCount() + write.getDeletedJobNamesCount();
    for (ChangeSetWrite setWrite : write.getSetWritesList()) {
      recordCount += setWrite.getPutChangesCount();
    }
    proposed.addWork((long) recordCount * Work.STEP);
    proposed.commitTransaction(Transaction.newBuilder().addReleaseWrites(write).build());
  }
}
