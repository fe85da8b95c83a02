package dev.tiller.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a namespace.
 *
 * @param weight its share of the servers' work, relative to other namespaces
 */
public record NamespaceDefinition(
    @Nullable Amounts quota, @Nullable Integer maxPriority, @Nullable Integer weight) {
  public NamespaceDefinition(@Nullable Amounts quota, @Nullable Integer maxPriority) {
    this(quota, maxPriority, null);
  }

  /**
   * {@code cpu} such as "500m" or "2", {@code memory} such as "4GiB", and a number for each kind of
   * {@code devices}.
   */
  public record Amounts(
      @Nullable String cpu, @Nullable String memory, @Nullable Map<String, String> devices) {
    /** The amount that removes a quota. */
    public static final String UNLIMITED = "unlimited";

    public Amounts(@Nullable String cpu, @Nullable String memory) {
      this(cpu, memory, null);
    }
  }
}
