package dev.tiller.core.controller.queue;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Incident;
import dev.tiller.core.state.apply.EntryApplier;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reports the leader's steps to a listener, and rolls back the decisions in them that throw. */
public final class Steps {
  private final ProposedState proposed;
  private final StepListener listener;
  private String subject = "";

  public Steps(ProposedState proposed, StepListener listener) {
    this.proposed = proposed;
    this.listener = listener;
  }

  public void beginStep(String newSubject) {
    subject = newSubject;
    listener.onStepStarted();
  }

  public long getTotalStepNanos() {
    return listener.getTotalStepNanos();
  }

  /** Names what the current step works on. */
  public void setSubject(String newSubject) {
    subject = newSubject;
  }

  public void endStep(StepKind kind) {
    proposed.addWork(Work.STEP);
    proposed.clearUndoActions();
    listener.onStepEnded(kind, subject);
  }

  /**
   * Runs {@code action} as one step. If it throws, it is rolled back and reported as an incident.
   *
   * @param action returns whether it found work
   * @return the result of {@code action}, or false if it threw
   */
  public boolean runStep(StepKind kind, BooleanSupplier action) {
    beginStep("");
    boolean[] worked = {false};
    String failure = tryDecision(() -> worked[0] = action.getAsBoolean());
    if (failure != null) {
      proposed.recordIncident(Incident.Kind.TRANSACTION_REJECTED, "step:" + kind, failure);
    }
    if (worked[0] || failure != null) {
      endStep(kind);
    }
    return worked[0] && failure == null;
  }

  /** Runs {@code decision}. If it throws, rolls it back and returns why; otherwise returns null. */
  public @Nullable String tryDecision(Runnable decision) {
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    try {
      decision.run();
      proposed.checkDecisionSize(savepoint);
      return null;
    } catch (RuntimeException exception) {
      proposed.rollBack(savepoint);
      return EntryApplier.describeFailure(exception);
    }
  }
}
