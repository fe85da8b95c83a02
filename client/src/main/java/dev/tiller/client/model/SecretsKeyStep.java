package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Gives the server {@code serverId} a secrets key, as the text of its file.
 *
 * @param exclusive the server also deletes its other keys; refused while anything needs one
 */
public record SecretsKeyStep(
    @Nullable Integer serverId, @Nullable String key, @Nullable Boolean exclusive) {
  @Override
  public String toString() {
    return "SecretsKeyStep[serverId=%s, exclusive=%s]".formatted(serverId, exclusive);
  }
}
