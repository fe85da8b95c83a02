package dev.tiller.cli.admin;

import dev.tiller.client.model.SigningKeyRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code tiller cluster rotate-signing-key}. */
final class SigningKeyOptions {
  @Option(
      names = "--issuer",
      paramLabel = "URL",
      description = "Where verifiers reach the servers. Required for the first key.")
  @Nullable String issuer;

  @Option(
      names = "--algorithm",
      paramLabel = "NAME",
      description = "ES256 or RS256. Default: the current one, or ES256.")
  @Nullable String algorithm;

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description = "How long verifiers have to learn of the key before it signs. Default: 10m.")
  @Nullable String delay;

  @Option(
      names = "--revoke",
      description = "Sign with the new key at once, and withdraw all earlier keys.")
  boolean revokes;

  SigningKeyRequest createRequest() {
    return new SigningKeyRequest(issuer, algorithm, delay, revokes);
  }
}
