package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Token;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client may choose a token's secret, and the secret's hash is the key of the record. */
class TokenSecretReuseTest {
  private static final String HASH = "hash";

  private final ControllerFixture fixture = new ControllerFixture();

  @Test
  void secretOfAValidTokenIsRefused() {
    putToken("root", Token.Role.ADMIN, 0);

    assertThat(putToken("viewer", Token.Role.READ, 0)).isEqualTo(Code.CONFLICT);

    assertThat(fixture.getState().getTokens()).extracting(Token::getName).containsExactly("root");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void secretOfAnExpiredTokenGivesAValidToken(String name) {
    putToken("old", Token.Role.READ, fixture.proposed.getWallMillis() + 1_000);
    fixture.advanceBy(1_000);

    assertThat(putToken(name, Token.Role.READ, 0)).isEqualTo(Code.APPLIED);

    assertThat(fixture.getState().getTokens()).extracting(Token::getName).containsExactly(name);
    assertThat(fixture.getState().findToken(HASH).getExpiresAtMs()).isZero();
  }

  private Code putToken(String name, Token.Role role, long expiresAtMs) {
    var token =
        Token.newBuilder().setName(name).setHash(HASH).setRole(role).setExpiresAtMs(expiresAtMs);
    return fixture.decideCommand(Command.newBuilder().setPutToken(token)).getCode();
  }
}
