package dev.tiller.server.secrets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegistrySecretsTest {
  @Test
  void onlyPasswordsAndTokensRemain() {
    String value =
        """
        {"auths": {"a": {"auth": "YTpi", "identitytoken": "T", "email": "E"}, "b": {}},
         "credHelpers": {"a": "ecr-login"}, "CredHelpers": {"b": "gcloud"}, "credsStore": "pass"}
        """;

    assertThat(RegistrySecrets.parseAuthFile("login", value))
        .isEqualTo("{\"auths\":{\"a\":{\"auth\":\"YTpi\",\"identitytoken\":\"T\"}}}");
  }

  @Test
  void credentialsExcludeTheNamesOfRegistries() {
    String authFile =
        """
        {"auths": {"a": {"auth": "YTpi", "identitytoken": "T"}, "b": {"auth": "Yjpj"}}}
        """;

    assertThat(RegistrySecrets.listCredentials(authFile)).containsExactly("YTpi", "T", "Yjpj");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "null", "PASSWORD", "[\"PASSWORD\"]", "{\"auths\": {\"a\": \"PASSWORD\"}}"})
  void valueWithoutCredentialsIsRefusedAndNotQuoted(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RegistrySecrets.parseAuthFile("login", value))
        .withMessageStartingWith("secret login has no password")
        .withMessageNotContaining("PASSWORD")
        .withNoCause();
  }

  @Test
  void largeCredentialsAreRefused() {
    String value = "{\"auths\": {\"a\": {\"auth\": \"%s\"}}}".formatted("A".repeat(16 << 10));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> RegistrySecrets.parseAuthFile("login", value))
        .withMessageContaining("exceed 16384 bytes");
  }
}
