package dev.tiller.core.releases;

import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.commands.Submissions;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.model.ChangeInput;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Action;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Turns the jobs of an upload into changes, by deciding their commands on a private copy of the
 * state. It leaves out the limits that concern several jobs, which {@link ReleaseCheck} tests.
 */
public final class ChangePreparer {
  /** The owner's record. {@link ReleaseCheck} adds the undo set. */
  private static final int BOOKKEEPING_BYTES = 448;

  /** If {@code problem} is not null, the change is refused. */
  public record Prepared(
      ReleaseChange.Builder change, @Nullable String problem, List<String> warnings) {}

  private final ClusterState state;
  private final String releaseName;
  private final ProposedState proposed;
  private final Controller controller;

  public ChangePreparer(ClusterState state, String releaseName, long wallMillis) {
    this.state = state;
    this.releaseName = releaseName;
    this.proposed = new ProposedState(state, 0, 0);
    proposed.setTime(0, wallMillis);
    proposed.deferHashes();
    var random = new Random(0);
    this.controller =
        new Controller(
            proposed,
            new InlinePlanners(proposed, random),
            random,
            new ControllerCounters(_ -> {}));
  }

  /** The spec of {@code put} is unpacked. */
  public Prepared preparePut(PutJob put, boolean takesOwnership) {
    JobSpec spec = Submissions.getEffectiveSpec(state, put);
    JobState job = state.findVisibleJob(spec.getName());
    ReleaseChange.Builder change = ReleaseChange.newBuilder().setJobName(spec.getName());
    String ownerName = state.getReleases().getOwnerName(job);
    if (!ownerName.isEmpty() && !ownerName.equals(releaseName) && !takesOwnership) {
      return new Prepared(
          change,
          "release %s owns it; to move it, use --take-ownership (in the API, take_ownership)"
              .formatted(ownerName),
          List.of());
    }
    ChangeInput.Builder input =
        Releases.createInput(state, spec)
            .setKeepCount(put.getKeepCount())
            .setTakesOwnership(takesOwnership);
    if (Releases.findDeletedRun(state, releaseName, spec, takesOwnership) != null) {
      return new Prepared(change.setAction(Action.KEEP).setInput(input), null, List.of());
    }
    // The other changes may remove what would be a cycle with the present dependencies.
    List<String> oldDependencies = job == null ? List.of() : job.getSpec().getDependsOnList();
    JobSpec.Builder decided = spec.toBuilder().clearDependsOn().addAllDependsOn(oldDependencies);
    removeQuota(Namespaces.getNamespace(spec.getName()));
    long oldChargeBytes = StateBudget.getChargeBytes(proposed.getState());
    CommandResult result =
        controller.decideCommand(
            Command.newBuilder().setPutJob(put.toBuilder().setSpec(decided)).build(), 0, 0);
    if (result.getCode() != Code.APPLIED && result.getCode() != Code.UNCHANGED) {
      return new Prepared(change, result.getMessage(), List.of());
    }
    boolean isNew = job == null || job.record().getStopped();
    boolean isSame =
        result.getCode() == Code.UNCHANGED && oldDependencies.equals(spec.getDependsOnList());
    // The uploaded spec is freed.
    input.setAddedBytes(
        StateBudget.getChargeBytes(proposed.getState())
            - oldChargeBytes
            + BOOKKEEPING_BYTES
            - input.getSpec().size());
    change.setAction(isNew ? Action.CREATE : isSame ? Action.KEEP : Action.UPDATE).setInput(input);
    return new Prepared(change, null, job == null ? List.of() : listWarnings(job, isSame));
  }

  private List<String> listWarnings(JobState job, boolean isSame) {
    String ownerName = state.getReleases().getOwnerName(job);
    ReleaseJob owned = state.getReleases().jobs().findRecord(job.name());
    if (!ownerName.equals(releaseName) || owned == null) {
      return List.of(
          ownerName.isEmpty()
              ? "it exists without a release, and this one takes ownership"
              : "this release takes it from release " + ownerName);
    }
    // An automatic revert has no token.
    return job.versions().reversed().stream()
        .filter(version -> !isSame && version.getVersion() > owned.getJobVersion())
        .filter(version -> !version.getTokenName().isEmpty())
        .limit(1)
        .map(version ->
            "token %s changed it outside the release, in version %d; the file takes precedence"
                .formatted(version.getTokenName(), version.getVersion()))
        .toList();
  }

  public Prepared preparePrune(String jobName) {
    ReleaseChange.Builder change =
        ReleaseChange.newBuilder().setJobName(jobName).setAction(Action.STOP);
    ReleaseJob owned = state.getReleases().jobs().findRecord(jobName);
    if (owned == null || !owned.getReleaseName().equals(releaseName)) {
      return new Prepared(
          change,
          "release %s does not own it, so it cannot prune it".formatted(releaseName),
          List.of());
    }
    JobState job = state.findVisibleJob(jobName);
    return new Prepared(
        change,
        null,
        job == null || state.getReleases().getOwnerName(job).equals(releaseName)
            ? List.of()
            : List.of(
                "it was run again outside the release, so it keeps running without an owner"));
  }

  private void removeQuota(String name) {
    Namespace namespace = proposed.getState().getNamespaces().findNamespace(name);
    if (namespace != null && Quotas.hasQuota(namespace)) {
      proposed.commitTransaction(
          Transaction.newBuilder().addPutNamespaces(Quotas.removeQuota(namespace)).build());
    }
  }
}
