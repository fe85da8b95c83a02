package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.NamespaceRemoval;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceRemovals;
import java.util.Collections;
import java.util.Iterator;
import java.util.Set;

/**
 * Writes the {@link NamespaceRemovals} to the records of tokens in bounded steps, and then deletes
 * the removals. No step changes what a token may do.
 */
public final class TokenSweep {
  private static final int MAX_VISITED_COUNT = 256;
  private static final int MAX_WRITTEN_COUNT = 32;

  private final ProposedState proposed;
  // The removals and tokens at the start of the sweep. The removals concern no later token.
  private Set<NamespaceRemoval> removals = Set.of();
  private Iterator<Token> unvisitedTokens = Collections.emptyIterator();

  public TokenSweep(ProposedState proposed) {
    this.proposed = proposed;
  }

  /** Call it when decisions were discarded, which can bring back the records of visited tokens. */
  public void restartSweep() {
    removals = Set.of();
    unvisitedTokens = Collections.emptyIterator();
  }

  /** Takes one step, and returns false if there was none to take. */
  public boolean rewriteTokens() {
    ClusterState state = proposed.getState();
    ClusterInfo info = state.getClusterInfo();
    if (info.getNamespaceRemovalsCount() == 0 || proposed.isEntryFull()) {
      return false;
    }
    if (removals.isEmpty()) {
      removals = Set.copyOf(info.getNamespaceRemovalsList());
      unvisitedTokens = state.getStoredTokens().iterator();
    }
    proposed.addUndoAction(this::restartSweep);
    Transaction.Builder transaction = Transaction.newBuilder();
    for (int count = 0;
        count < MAX_VISITED_COUNT
            && countWrites(transaction) < MAX_WRITTEN_COUNT
            && unvisitedTokens.hasNext();
        count++) {
      rewriteToken(state, unvisitedTokens.next().getHash(), transaction);
    }
    if (!unvisitedTokens.hasNext()) {
      transaction.setClusterInfo(
          info.toBuilder()
              .clearNamespaceRemovals()
              .addAllNamespaceRemovals(
                  info.getNamespaceRemovalsList().stream()
                      .filter(removal -> !removals.contains(removal))
                      .toList()));
      restartSweep();
    }
    if (countWrites(transaction) > 0 || transaction.hasClusterInfo()) {
      proposed.commitTransaction(transaction.build());
    }
    return true;
  }

  private void rewriteToken(ClusterState state, String hash, Transaction.Builder transaction) {
    Token stored = state.findStoredToken(hash);
    if (stored != null) {
      proposed.addWork(1 + stored.getNamespacesCount());
      TokenCommands.writeRemovals(state.getClusterInfo(), stored, transaction);
    }
  }

  private static int countWrites(Transaction.Builder transaction) {
    return transaction.getPutTokensCount() + transaction.getDeletedTokenHashesCount();
  }
}
