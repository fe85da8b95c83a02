package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.ReencryptSecrets;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SigningKey;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.EncryptedValues;
import dev.tiller.core.state.SecretStore;

/** Decides users' changes to secrets, of which it sees only the ciphertext. */
public final class SecretCommands {
  private SecretCommands() {}

  public static CommandResult putSecret(ProposedState proposed, Secret secret) {
    SecretStore secrets = proposed.getState().getSecrets();
    Secret old = secrets.findSecret(secret.getName());
    if (!EncryptedValues.isKeyAccepted(proposed.getState(), secret.getKeyId())) {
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

  /**
   * A value keeps its version and time, so no task restarts. One that has changed meanwhile stays.
   */
  public static CommandResult reencryptSecrets(ProposedState proposed, ReencryptSecrets command) {
    ClusterInfo.Builder info =
        proposed.getState().getClusterInfo().toBuilder().setSecretsKeyId(command.getKeyId());
    Transaction.Builder transaction = Transaction.newBuilder();
    for (ReencryptSecrets.Replacement replacement : command.getReplacementsList()) {
      Secret old = proposed.getState().getSecrets().findSecret(replacement.getName());
      if (old != null && old.getCiphertext().equals(replacement.getOldCiphertext())) {
        transaction.addPutSecrets(
            old.toBuilder()
                .setKeyId(command.getKeyId())
                .setCiphertext(replacement.getCiphertext()));
      }
      for (SigningKey.Builder key : info.getSigningKeysBuilderList()) {
        if (key.getPrivateJwk().getCiphertext().equals(replacement.getOldCiphertext())) {
          key.getPrivateJwkBuilder()
              .setKeyId(command.getKeyId())
              .setCiphertext(replacement.getCiphertext());
        }
      }
    }
    proposed.commitTransaction(transaction.setClusterInfo(info).build());
    return Results.APPLIED;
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
