package dev.tiller.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.CreatedToken;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenPermission;
import dev.tiller.client.model.TokenRequest;
import dev.tiller.client.model.TokenRole;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller token}. */
@Command(
    name = "token",
    description = "Manage API tokens and workers' join tokens.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class TokenCommands {
  private static final Duration DEFAULT_JOIN_TOKEN_TTL = Duration.ofHours(24);

  @Command(
      name = "create",
      description = {
        "Create a token and print its secret, which is shown only once.",
        "--namespace A,B limits a read or deploy token to those namespaces."
      })
  void createToken(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "read, deploy, admin, or join for workers.")
          TokenRole role,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              description = "The lifetime. Default: 24h for a join token, otherwise unlimited.")
          @Nullable Duration ttl,
      @Option(
              names = "--permission",
              split = ",",
              paramLabel = "NAME",
              description =
                  "What a read or deploy token may do besides: scale, exec, drain or backup.")
          @Nullable List<TokenPermission> permissions,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws IOException {
    String namespaces = client.findExplicitNamespace();
    if ((namespaces != null || permissions != null) && role == TokenRole.JOIN) {
      throw new CommandException(
          "%s does not apply to a join token"
              .formatted(namespaces != null ? "--namespace" : "--permission"));
    }
    CreatedToken token =
        role == TokenRole.JOIN
            ? createJoinToken(client, name, requireNonNullElse(ttl, DEFAULT_JOIN_TOKEN_TTL))
            : submitToken(
                client,
                name,
                role,
                ttl,
                namespaces == null ? null : Splitter.on(',').trimResults().splitToList(namespaces),
                permissions);
    output.printMessage(token, token.secret());
  }

  @Command(name = "list", description = "List tokens, without their secrets.")
  void listTokens(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(
        client.listAll(Api.listTokens()),
        new Table<TokenInfo>()
            .addColumn("Name", TokenInfo::name)
            .addColumn("Role", TokenInfo::role)
            .addColumn("Namespaces", token -> String.join(",", token.namespaces()))
            .addColumn(
                "Permissions",
                token ->
                    token.permissions() == null
                        ? null
                        : String.join(
                            ",", Lists.transform(token.permissions(), ApiJson::formatEnum)))
            .addColumn("Created", TokenInfo::createdAt)
            .addColumn("Expires", TokenInfo::expiresAt));
  }

  @Command(
      name = "revoke",
      description = "Revoke a token. Workers that used a join token stay enrolled.")
  void revokeToken(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(Api.revokeToken(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": revoked"));
  }

  /** A repeat with the same key must send the same secret and the same expiry. */
  private static CreatedToken submitToken(
      ClientOptions client,
      String name,
      TokenRole role,
      @Nullable Duration ttl,
      @Nullable List<String> namespaces,
      @Nullable List<TokenPermission> permissions) {
    Instant expiresAt =
        ttl == null
            ? null
            : findEarlierExpiry(client, name)
                .orElseGet(() -> Instant.now().plus(ttl).truncatedTo(ChronoUnit.MILLIS));
    String secret =
        Hashing.hmacSha256(client.createConfig().token().getBytes(UTF_8))
            .hashString(
                "%s %s %s %s %s"
                    .formatted(name, role, expiresAt, namespaces, client.idempotency.getKey()),
                UTF_8)
            .toString();
    return client.execute(
        Api.createToken(new TokenRequest(name, role, expiresAt, secret, namespaces, permissions)));
  }

  private static Optional<Instant> findEarlierExpiry(ClientOptions client, String name) {
    if (!client.idempotency.isExplicit()) {
      return Optional.empty();
    }
    return client.listAll(Api.listTokens()).stream()
        .filter(token -> token.name().equals(name))
        .findAny()
        .map(TokenInfo::expiresAt)
        .filter(Instant.now()::isBefore);
  }

  private static CreatedToken createJoinToken(ClientOptions client, String name, Duration ttl)
      throws IOException {
    Path caFile = client.getCaFile();
    if (caFile == null) {
      throw new CommandException(
          "a join token identifies the cluster's CA: set TILLER_CA_FILE or pass --ca-file");
    }
    var caCertificate = Pem.readCertificate(caFile);
    CreatedToken token = submitToken(client, name, TokenRole.JOIN, ttl, null, null);
    String joinToken = JoinToken.create(caCertificate, token.secret()).formatToken();
    return new CreatedToken(name, token.role(), token.expiresAt(), joinToken);
  }
}
