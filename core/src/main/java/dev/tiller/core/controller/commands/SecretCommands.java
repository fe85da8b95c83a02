package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.SecretStore;

/** Decides users' changes to secrets, of which it sees only the ciphertext. */
public final class SecretCommands {
  private SecretCommands() {}

  public static CommandResult putSecret(ProposedState proposed, Secret secret) {
    SecretStore secrets = proposed.getState().getSecrets();
    Secret old = secrets.findSecret(secret.getName());
    if (!secrets.isKeyAccepted(secret.getKeyId())) {
      return Results.createError(
          Code.CONFLICT,
          "the server that took secret=%s has another secrets.key than the stored secrets need",
          secret.getName());
    }
    if (old != null && old.getCiphertext().equals(secret.getCiphertext())) {
      return Results.UNCHANGED;
    }
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutSecrets(
                secret.toBuilder()
                    .setVersion(old == null ? 1 : old.getVersion() + 1)
                    .setUpdatedAtMs(proposed.getWallMillis()))
            .build());
    return Results.APPLIED.toBuilder().setCreated(old == null).build();
  }

  public static CommandResult deleteSecret(ProposedState proposed, DeleteSecret command) {
    if (proposed.getState().getSecrets().findSecret(command.getName()) == null) {
      return Results.UNCHANGED;
    }
    proposed.commitTransaction(
        Transaction.newBuilder().addDeletedSecretNames(command.getName()).build());
    return Results.APPLIED;
  }
}
