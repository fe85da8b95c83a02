package dev.tiller.core.controller;

import com.google.common.collect.ImmutableList;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import java.util.List;

/** Decides the creation and revocation of tokens. */
final class TokenCommands {
  private static final int MAX_TOKEN_COUNT = 10_000;

  private TokenCommands() {}

  /** Also deletes the tokens that have expired. */
  static CommandResult putToken(Tip tip, Token token) {
    Transaction.Builder transaction = Transaction.newBuilder();
    int tokenCount = 0;
    for (Token existing : tip.getState().getTokens()) {
      if (existing.getExpiresAtMs() != 0 && existing.getExpiresAtMs() <= tip.getWallMillis()) {
        transaction.addDeletedTokenHashes(existing.getHash());
      } else if (existing.getName().equals(token.getName())) {
        return Results.createError(Code.CONFLICT, "token=%s already exists", token.getName());
      } else {
        tokenCount++;
      }
    }
    if (tokenCount >= MAX_TOKEN_COUNT) {
      return Results.createError(Code.CONFLICT, "the limit of %d tokens is reached", tokenCount);
    }
    transaction.addPutTokens(token.toBuilder().setCreatedAtMs(tip.getWallMillis()));
    tip.commitTransaction(transaction.build());
    return Results.APPLIED;
  }

  static CommandResult revokeToken(Tip tip, RevokeToken command) {
    List<Token> tokens = ImmutableList.copyOf(tip.getState().getTokens());
    for (Token token : tokens) {
      if (!token.getName().equals(command.getName())) {
        continue;
      }
      if (isPermanentAdmin(token)
          && tokens.stream().filter(TokenCommands::isPermanentAdmin).count() == 1) {
        return Results.createError(
            Code.CONFLICT, "token=%s is the last admin token without an expiry", token.getName());
      }
      tip.commitTransaction(
          Transaction.newBuilder().addDeletedTokenHashes(token.getHash()).build());
      return Results.APPLIED;
    }
    return Results.createError(Code.NOT_FOUND, "token=%s does not exist", command.getName());
  }

  private static boolean isPermanentAdmin(Token token) {
    return token.getRole() == Token.Role.ADMIN && token.getExpiresAtMs() == 0;
  }
}
