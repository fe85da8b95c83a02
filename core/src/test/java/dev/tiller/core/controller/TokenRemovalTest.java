package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.leases.Restore;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deleted namespace leaves all tokens at once, although their records are rewritten later. */
class TokenRemovalTest {
  private static final int PAIR_COUNT = 100;

  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void createTokens() {
    putNamespace("team");
    putNamespace("other");
    for (int index = 0; index < PAIR_COUNT; index++) {
      putToken("narrow" + index, "team");
      putToken("wide" + index, "team", "other");
    }
  }

  @Test
  void everyStepOfTheSweepShowsTheSameTokens() {
    deleteNamespace("team");
    putNamespace("team");

    int stepCount = 0;
    for (; hasRemovals(); stepCount++) {
      assertOnlyWideTokensRemain(fixture.getState().getTokens());
      fixture.advanceBy(1);
    }

    assertThat(stepCount).isEqualTo(Math.ceilDiv(2 * PAIR_COUNT, 32));
    assertOnlyWideTokensRemain(fixture.getState().getStoredTokens());
  }

  @Test
  void revokedTokenAuthorizesNothingAndFreesItsNameBeforeTheSweep() {
    deleteNamespace("team");

    var revoke = Command.newBuilder().setRevokeToken(RevokeToken.newBuilder().setName("narrow0"));
    assertThat(fixture.decideCommand(revoke).getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(fixture.decideCommand(revoke.setTokenHash("narrow1")).getCode())
        .isEqualTo(Code.UNAUTHORIZED);
    assertThat(putToken("narrow0", "other")).isEqualTo(Code.APPLIED);
    assertThat(putToken("wide0", "other")).isEqualTo(Code.CONFLICT);
  }

  /** A lagging server still admits the token's requests for the namespace. */
  @Test
  void tokenThatKeepsAnotherNamespaceChangesNoSecretOfTheSuccessor() {
    deleteNamespace("team");
    putNamespace("team");
    putToken("successor", "team");
    var put = Command.newBuilder().setPutSecret(Secret.newBuilder().setName("team/key"));
    var delete =
        Command.newBuilder().setDeleteSecret(DeleteSecret.newBuilder().setName("team/key"));

    assertThat(decideWithToken(put, "wide0")).isEqualTo(Code.FORBIDDEN);
    assertThat(decideWithToken(put, "successor")).isEqualTo(Code.APPLIED);
    assertThat(decideWithToken(delete, "wide0")).isEqualTo(Code.FORBIDDEN);
    assertThat(decideWithToken(delete, "successor")).isEqualTo(Code.APPLIED);
  }

  @Test
  void tokenCreatedAfterADeletionKeepsTheNameUntilTheNextDeletion() {
    deleteNamespace("team");
    putToken("first", "team");
    putNamespace("team");
    fixture.advanceBy(1);
    assertThat(fixture.getState().findToken("first")).isNotNull();

    deleteNamespace("team");
    putToken("second", "team");
    completeSweeps();

    assertThat(fixture.getState().findToken("first")).isNull();
    assertThat(fixture.getState().findToken("second").getNamespacesList()).containsExactly("team");
  }

  @Test
  void deletionDuringASweepAlsoConcernsTheVisitedTokens() {
    deleteNamespace("team");
    fixture.advanceBy(1);

    deleteNamespace("other");
    completeSweeps();

    assertThat(fixture.getState().getStoredTokens()).isEmpty();
  }

  @Test
  void sweepRepeatsAStepWhoseEntryWasDropped() {
    deleteNamespace("team");
    fixture.advanceClock(1);
    Entry dropped = fixture.proposed.sealEntry();
    fixture.proposed.restartAt(fixture.getState());
    fixture.controller.retryEntry(dropped);

    completeSweeps();

    assertOnlyWideTokensRemain(fixture.getState().getStoredTokens());
  }

  @Test
  void newLeaderCompletesTheSweep() {
    deleteNamespace("team");
    fixture.advanceBy(1);

    fixture.changeLeader();
    completeSweeps();

    assertOnlyWideTokensRemain(fixture.getState().getStoredTokens());
  }

  @Test
  void snapshotKeepsAPendingRemoval() throws IOException {
    deleteNamespace("team");
    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 1).writeTo(bytes);

    ClusterState loaded = Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state();

    assertThat(loaded.getDigest()).isEqualTo(fixture.getState().getDigest());
    assertOnlyWideTokensRemain(loaded.getTokens());
  }

  @Test
  void restoreDeletesTheRecordsOfRevokedTokens() {
    deleteNamespace("team");

    ClusterState restored =
        Restore.prepareSnapshot(
                new Snapshot(fixture.getState(), 9), ControllerFixture.MEMBERS, List.of(), 1, 1)
            .state();

    assertThat(restored.getStoredTokens()).isEmpty();
  }

  @Test
  void creationRemovesTheNameOnlyFromTokensOfFeatureLevel2() {
    // Such a token has no generation.
    var legacy = Token.newBuilder().setName("legacy").setHash("legacy").addNamespaces("future");
    fixture.proposed.commitTransaction(Transaction.newBuilder().addPutTokens(legacy).build());
    putToken("current", "future");

    putNamespace("future");

    assertThat(fixture.getState().findToken("legacy")).isNull();
    assertThat(fixture.getState().findToken("current")).isNotNull();
  }

  private static void assertOnlyWideTokensRemain(Iterable<Token> tokens) {
    assertThat(tokens)
        .hasSize(PAIR_COUNT)
        .allSatisfy(token -> assertThat(token.getNamespacesList()).containsExactly("other"));
  }

  private boolean hasRemovals() {
    return fixture.getState().getClusterInfo().getNamespaceRemovalsCount() > 0;
  }

  private void completeSweeps() {
    for (int stepCount = 0; stepCount < 100 && hasRemovals(); stepCount++) {
      fixture.advanceBy(1);
    }
    assertThat(hasRemovals()).isFalse();
  }

  private Code putToken(String name, String... namespaces) {
    var token =
        Token.newBuilder().setName(name).setHash(name).addAllNamespaces(List.of(namespaces));
    return fixture.decideCommand(Command.newBuilder().setPutToken(token)).getCode();
  }

  private Code decideWithToken(Command.Builder command, String tokenHash) {
    return fixture.decideCommand(command.setTokenHash(tokenHash)).getCode();
  }

  private void putNamespace(String name) {
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName(name)));
  }

  private void deleteNamespace(String name) {
    var command =
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName(name));
    assertThat(fixture.decideCommand(command).getCode()).isEqualTo(Code.APPLIED);
  }
}
