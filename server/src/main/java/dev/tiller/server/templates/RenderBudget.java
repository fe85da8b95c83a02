package dev.tiller.server.templates;

/** Limits the output and the work of all the templates of one task together. */
public final class RenderBudget {
  private final int maxBytes;
  private final int maxStepCount;
  private long byteCount;
  private long stepCount;

  public RenderBudget(int maxBytes, int maxStepCount) {
    this.maxBytes = maxBytes;
    this.maxStepCount = maxStepCount;
  }

  /** Throws an {@link IllegalArgumentException} if the total exceeds the limit. */
  public void addBytes(long count) {
    byteCount += count;
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          "the secrets and rendered templates total more than %d bytes".formatted(maxBytes));
    }
  }

  /** Throws an {@link IllegalArgumentException} if the total exceeds the limit. */
  void addSteps(int count) {
    stepCount += count;
    if (stepCount > maxStepCount) {
      throw new IllegalArgumentException(
          "the templates take more than %d steps".formatted(maxStepCount));
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  /**
   * Frees the bytes beyond {@code retainedBytes}, of output that was discarded. Their work still
   * counts, so that few files can be discarded.
   */
  public void discardOutput(long retainedBytes) {
    stepCount += (byteCount - retainedBytes) * maxStepCount / maxBytes / 4;
    byteCount = retainedBytes;
  }

  public boolean isExceeded() {
    return byteCount > maxBytes || stepCount > maxStepCount;
  }
}
