package dev.tiller.core.controller.commands;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceRemovals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Decides the creation and revocation of tokens. */
public final class TokenCommands {
  private static final int MAX_TOKEN_COUNT = 10_000;

  /** Logins leave room for the tokens that an admin creates, and for each other's. */
  private static final int MAX_COUNT_FOR_LOGIN = 9_000;

  private static final int MAX_COUNT_PER_SUBJECT = 256;

  /** Bounds a step. Later creations delete the other expired tokens. */
  private static final int MAX_DELETED_COUNT = 256;

  private TokenCommands() {}

  /** Also deletes tokens that have expired. */
  public static CommandResult putToken(ProposedState proposed, Command command) {
    Token token = command.getPutToken();
    ClusterState state = proposed.getState();
    Transaction.Builder transaction = Transaction.newBuilder();
    boolean isLogin = !token.getProviderName().isEmpty();
    IdentityProvider provider = IdentityProviders.findProvider(state, token.getProviderName());
    if (isLogin && provider == null) {
      return Results.createError(
          Code.NOT_FOUND, "provider=%s does not exist", token.getProviderName());
    } else if (provider != null
        && command.hasProviderHash()
        && command.getProviderHash() != IdentityProviders.hashProvider(provider)) {
      return Results.createError(
          Code.CONFLICT,
          "provider=%s has changed during the login; log in again",
          provider.getName());
    }
    int tokenCount = 0;
    List<Token> tokensOfSubject = new ArrayList<>();
    for (Token existing : state.getStoredTokens()) {
      if (existing.getExpiresAtMs() != 0 && existing.getExpiresAtMs() <= proposed.getWallMillis()) {
        // The write replaces a record with its hash, and a deletion would apply after the write.
        if (!existing.getHash().equals(token.getHash())
            && (transaction.getDeletedTokenHashesCount() < MAX_DELETED_COUNT
                || existing.getName().equals(token.getName()))) {
          transaction.addDeletedTokenHashes(existing.getHash());
        }
      } else if (isNamed(state, existing, token.getName())) {
        return Results.createError(Code.CONFLICT, "token=%s already exists", token.getName());
      } else if (existing.getHash().equals(token.getHash())
          && state.findToken(token.getHash()) != null) {
        return Results.createError(
            Code.CONFLICT, "token=%s already has this secret", existing.getName());
      } else {
        tokenCount++;
        if (isLogin
            && existing.getSubject().equals(token.getSubject())
            && existing.getProviderName().equals(token.getProviderName())) {
          tokensOfSubject.add(existing);
        }
      }
    }
    if (tokensOfSubject.size() >= MAX_COUNT_PER_SUBJECT) {
      transaction.addDeletedTokenHashes(
          Collections.min(tokensOfSubject, Comparator.comparingLong(Token::getCreatedAtMs))
              .getHash());
    } else if (tokenCount >= (isLogin ? MAX_COUNT_FOR_LOGIN : MAX_TOKEN_COUNT)) {
      return Results.createError(Code.CONFLICT, "the limit of %d tokens is reached", tokenCount);
    }
    transaction.addPutTokens(
        token.toBuilder()
            .setCreatedAtMs(proposed.getWallMillis())
            .setGeneration(state.getClusterInfo().getTokenGeneration() + 1));
    proposed.commitTransaction(transaction.build());
    return Results.APPLIED;
  }

  public static CommandResult revokeToken(ProposedState proposed, RevokeToken command) {
    List<Token> tokens = ImmutableList.copyOf(proposed.getState().getStoredTokens());
    for (Token token : tokens) {
      if (!isNamed(proposed.getState(), token, command.getName())) {
        continue;
      }
      if (isPermanentAdmin(token)
          && tokens.stream().filter(TokenCommands::isPermanentAdmin).count() == 1) {
        return Results.createError(
            Code.CONFLICT, "token=%s is the last admin token without an expiry", token.getName());
      }
      proposed.commitTransaction(
          Transaction.newBuilder().addDeletedTokenHashes(token.getHash()).build());
      return Results.APPLIED;
    }
    return Results.createError(Code.NOT_FOUND, "token=%s does not exist", command.getName());
  }

  /**
   * Removes {@code namespace} from the list of every token and every rule of a provider, and
   * deletes those left without one.
   */
  static Transaction.Builder removeNamespace(ClusterState state, String namespace) {
    long generation = state.getClusterInfo().getTokenGeneration() + 1;
    ClusterInfo.Builder info =
        NamespaceRemovals.addRemoval(state.getClusterInfo(), namespace, generation)
            .setTokenGeneration(generation);
    info.getIdentityProvidersBuilderList()
        .forEach(provider -> IdentityProviders.removeNamespace(provider, namespace));
    return Transaction.newBuilder().setClusterInfo(info);
  }

  /** Like {@link #removeNamespace}, for the tokens that were created below feature level 3. */
  static Transaction.Builder removeFromLegacyTokens(ClusterState state, String namespace) {
    Transaction.Builder transaction = Transaction.newBuilder();
    return Iterables.any(
            state.getStoredTokens(),
            token -> token.getGeneration() == 0 && token.getNamespacesList().contains(namespace))
        ? transaction.setClusterInfo(
            NamespaceRemovals.addRemoval(state.getClusterInfo(), namespace, 0))
        : transaction;
  }

  /** Adds to {@code transaction} what the removals in {@code info} change in {@code stored}. */
  static void writeRemovals(ClusterInfo info, Token stored, Transaction.Builder transaction) {
    Token token = NamespaceRemovals.applyRemovals(info, stored);
    if (token == null) {
      transaction.addDeletedTokenHashes(stored.getHash());
    } else if (token.getNamespacesCount() < stored.getNamespacesCount()) {
      transaction.addPutTokens(token);
    }
  }

  /** A token that a removal has revoked no longer holds its name. */
  private static boolean isNamed(ClusterState state, Token stored, String name) {
    return stored.getName().equals(name) && state.findToken(stored.getHash()) != null;
  }

  private static boolean isPermanentAdmin(Token token) {
    return token.getRole() == Token.Role.ADMIN && token.getExpiresAtMs() == 0;
  }
}
