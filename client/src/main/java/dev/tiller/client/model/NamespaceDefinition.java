package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** The limits of a namespace. An absent one is unlimited. */
public record NamespaceDefinition(@Nullable Amounts quota, @Nullable Integer maxPriority) {
  /** {@code cpu} such as "500m" or "2", {@code memory} such as "4GiB". */
  public record Amounts(@Nullable String cpu, @Nullable String memory) {}
}
