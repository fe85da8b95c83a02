package dev.tiller.core.controller.queue;

/** Is called around each step, on the leader's thread. Steps do not nest. */
public interface StepListener {
  StepListener NONE =
      new StepListener() {
        @Override
        public void onStepStarted() {}

        @Override
        public void onStepEnded(StepKind kind, String subject) {}
      };

  void onStepStarted();

  /** {@code subject} may be empty. It is not called for a step that found nothing to do. */
  void onStepEnded(StepKind kind, String subject);

  /** Returns the measured duration of all steps that have ended, or 0 without a clock. */
  default long getTotalStepNanos() {
    return 0;
  }
}
