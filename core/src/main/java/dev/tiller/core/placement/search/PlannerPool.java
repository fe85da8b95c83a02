package dev.tiller.core.placement.search;

import dev.tiller.core.model.Evaluation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The servers that plan, as the controller sees them. */
public interface PlannerPool {
  /**
   * Returns this server, and then the others that are responsive and have applied recent entries.
   */
  List<Integer> getCaughtUpServerIds();

  void sendEvaluations(int serverId, List<Evaluation> evaluations);

  /**
   * Runs {@code task} on another thread of this server, after the earlier tasks, and then {@code
   * onDone} on the controller's thread.
   */
  <T> void runLocally(Supplier<T> task, Consumer<T> onDone);
}
