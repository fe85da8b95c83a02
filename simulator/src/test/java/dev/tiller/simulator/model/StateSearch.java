package dev.tiller.simulator.model;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A breadth-first search of all states of a model, which finds a shortest counterexample. */
final class StateSearch<F extends Enum<F>> {
  static final int NO_INDEX = -1;

  interface Model<F extends Enum<F>> {
    ModelState<F> createInitialState();

    /** Calls {@link StateSearch#addStep} for each successor, and leaves {@code state} unchanged. */
    void addSteps(ModelState<F> state, StateSearch<F> search);

    boolean violatesInvariant(ModelState<F> state);

    default long computeFingerprint(ModelState<F> state) {
      return state.computeFingerprint();
    }
  }

  /**
   * The outcome of a search.
   *
   * @param stepNames the steps that were possible in some state, to detect a vacuous search
   * @param counterexample empty, or the steps that violate the invariant
   */
  record Result(int stateCount, Set<String> stepNames, String counterexample) {}

  private record Trace(@Nullable Trace previous, String stepName, int index) {}

  private record Node<F extends Enum<F>>(ModelState<F> state, @Nullable Trace trace) {}

  private final Model<F> model;
  private final LongOpenHashSet fingerprints = new LongOpenHashSet();
  private final Deque<Node<F>> frontier = new ArrayDeque<>();
  private final Set<String> stepNames = new HashSet<>();
  private @Nullable Trace currentTrace;
  private String counterexample = "";

  private StateSearch(Model<F> model) {
    this.model = model;
  }

  static <F extends Enum<F>> Result checkModel(Model<F> model) {
    return new StateSearch<>(model).searchStates();
  }

  static boolean containsServer(int serverMask, int server) {
    return (serverMask >> server & 1) != 0;
  }

  static boolean isMajority(int serverMask, int voterMask) {
    return 2 * Integer.bitCount(serverMask & voterMask) > Integer.bitCount(voterMask);
  }

  void addStep(String stepName, ModelState<F> next) {
    addStep(stepName, NO_INDEX, next);
  }

  /** {@code index} identifies the step's server, task or message in a counterexample. */
  void addStep(String stepName, int index, ModelState<F> next) {
    stepNames.add(stepName);
    if (counterexample.isEmpty() && fingerprints.add(model.computeFingerprint(next))) {
      var trace = new Trace(currentTrace, stepName, index);
      frontier.add(new Node<>(next, trace));
      if (model.violatesInvariant(next)) {
        counterexample = formatTrace(trace);
      }
    }
  }

  private Result searchStates() {
    addStep("init", model.createInitialState());
    while (!frontier.isEmpty() && counterexample.isEmpty()) {
      Node<F> node = frontier.removeFirst();
      currentTrace = node.trace();
      model.addSteps(node.state(), this);
    }
    return new Result(fingerprints.size(), stepNames, counterexample);
  }

  private static String formatTrace(Trace last) {
    Deque<String> steps = new ArrayDeque<>();
    for (Trace trace = last; trace != null; trace = trace.previous()) {
      steps.addFirst(trace.stepName() + (trace.index() == NO_INDEX ? "" : " " + trace.index()));
    }
    return String.join(", ", steps);
  }
}
