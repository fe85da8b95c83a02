package dev.tiller.core.controller.commands;

import com.google.common.hash.Hashing;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides changes to the providers of single sign-on. */
public final class IdentityProviders {
  private static final int MAX_PROVIDER_COUNT = 8;

  private IdentityProviders() {}

  public static @Nullable IdentityProvider findProvider(ClusterState state, String name) {
    return state.getClusterInfo().getIdentityProvidersList().stream()
        .filter(provider -> provider.getName().equals(name))
        .findAny()
        .orElse(null);
  }

  public static long hashProvider(IdentityProvider provider) {
    return Hashing.sha256().hashBytes(provider.toByteArray()).asLong();
  }

  /** The provider's tokens stay valid, so that a new rule signs nobody out. */
  public static CommandResult putProvider(ProposedState proposed, IdentityProvider provider) {
    if (provider.equals(findProvider(proposed.getState(), provider.getName()))) {
      return Results.UNCHANGED;
    }
    List<IdentityProvider> providers = listOthers(proposed.getState(), provider.getName());
    if (providers.size() >= MAX_PROVIDER_COUNT) {
      return Results.createError(
          Code.CONFLICT, "the limit of %d providers is reached", providers.size());
    }
    providers.add(provider);
    providers.sort(Comparator.comparing(IdentityProvider::getName));
    proposed.commitTransaction(writeProviders(proposed.getState(), providers).build());
    return Results.APPLIED;
  }

  /** Also revokes the provider's tokens. */
  public static CommandResult deleteProvider(ProposedState proposed, String name) {
    ClusterState state = proposed.getState();
    if (findProvider(state, name) == null) {
      return Results.UNCHANGED;
    }
    Transaction.Builder transaction = writeProviders(state, listOthers(state, name));
    for (Token token : state.getStoredTokens()) {
      if (token.getProviderName().equals(name)) {
        transaction.addDeletedTokenHashes(token.getHash());
      }
    }
    proposed.commitTransaction(transaction.build());
    return Results.APPLIED;
  }

  /** Otherwise the old team's logins would get a later namespace of that name. */
  static void removeNamespace(IdentityProvider.Builder provider, String namespace) {
    List<IdentityProvider.Rule> rules = provider.build().getRulesList();
    provider.clearRules();
    for (IdentityProvider.Rule rule : rules) {
      List<String> remaining = new ArrayList<>(rule.getGrant().getNamespacesList());
      if (!remaining.remove(namespace) || !remaining.isEmpty()) {
        provider.addRules(
            rule.toBuilder()
                .setGrant(
                    rule.getGrant().toBuilder().clearNamespaces().addAllNamespaces(remaining)));
      }
    }
  }

  private static List<IdentityProvider> listOthers(ClusterState state, String name) {
    List<IdentityProvider> providers =
        new ArrayList<>(state.getClusterInfo().getIdentityProvidersList());
    providers.removeIf(provider -> provider.getName().equals(name));
    return providers;
  }

  private static Transaction.Builder writeProviders(
      ClusterState state, List<IdentityProvider> providers) {
    ClusterInfo.Builder info = state.getClusterInfo().toBuilder();
    return Transaction.newBuilder()
        .setClusterInfo(info.clearIdentityProviders().addAllIdentityProviders(providers));
  }
}
