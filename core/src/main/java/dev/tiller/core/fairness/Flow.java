package dev.tiller.core.fairness;

/**
 * The party that pays for a piece of work: a token within a namespace.
 *
 * @param tokenName empty for work that no token caused
 */
public record Flow(String namespace, String tokenName) {
  /** Stands for the namespace of work that belongs to none, such as a drain. Its weight is 1. */
  public static final String NO_NAMESPACE = "";
}
