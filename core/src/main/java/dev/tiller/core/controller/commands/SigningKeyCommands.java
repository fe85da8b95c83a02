package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.RotateSigningKey;
import dev.tiller.core.model.SigningKey;
import dev.tiller.core.model.SigningKeys;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.EncryptedValues;
import java.util.ArrayList;
import java.util.List;

/** Decides the rotation of the key that signs the JWTs of tasks. */
public final class SigningKeyCommands {
  private static final int MAX_KEY_COUNT = 8;

  private SigningKeyCommands() {}

  /**
   * Time alone then switches to the key and retires the earlier one, so no step can be left open.
   */
  public static CommandResult rotateKey(ProposedState proposed, RotateSigningKey command) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    String issuer = command.getIssuer().isEmpty() ? info.getIdentityIssuer() : command.getIssuer();
    if (issuer.isEmpty()) {
      return Results.createError(Code.INVALID, "the first signing key needs an issuer");
    } else if (!EncryptedValues.isKeyAccepted(
        proposed.getState(), command.getKey().getPrivateJwk().getKeyId())) {
      return Results.createError(
          Code.CONFLICT,
          "the server that took the request has another secrets.key than the stored secrets need");
    }
    long nowMillis = proposed.getWallMillis();
    List<SigningKey> keys = new ArrayList<>();
    if (!command.getRevokesEarlierKeys()) {
      SigningKey current = SigningKeys.findSigningKey(info, nowMillis);
      keys.addAll(SigningKeys.listPublishedKeys(info, nowMillis));
      // A key that has not signed yet is replaced.
      keys.removeIf(key -> key.getSignsFromMs() > nowMillis && !key.equals(current));
    }
    if (keys.size() >= MAX_KEY_COUNT) {
      return Results.createError(
          Code.CONFLICT, "%d signing keys are still published; wait, or revoke them", keys.size());
    }
    keys.add(
        command.getKey().toBuilder()
            .setSignsFromMs(nowMillis + (keys.isEmpty() ? 0 : command.getDelayMs()))
            .build());
    proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(
                info.toBuilder()
                    .setIdentityIssuer(issuer)
                    .clearSigningKeys()
                    .addAllSigningKeys(keys))
            .build());
    return Results.APPLIED;
  }
}
