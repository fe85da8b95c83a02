package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** Takes the server {@code serverId} to a stage of the rotation to a CA, which is in PEM form. */
public record CaRotationStep(
    @Nullable Integer serverId,
    @Nullable CaStage stage,
    @Nullable String certificate,
    @Nullable String privateKey) {
  @Override
  public String toString() {
    return "CaRotationStep[serverId=%s, stage=%s]".formatted(serverId, stage);
  }
}
