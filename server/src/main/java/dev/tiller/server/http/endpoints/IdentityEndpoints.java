package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.JWKGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.SigningKeyRequest;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.RotateSigningKey;
import dev.tiller.core.model.SigningKey;
import dev.tiller.core.model.SigningKeys;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Units;
import dev.tiller.server.login.ProviderFields;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Publishes and rotates the keys that sign the JWTs of tasks. */
public final class IdentityEndpoints {
  private static final String KEYS_PATH = "/.well-known/jwks.json";
  private static final List<String> ALGORITHMS = List.of("ES256", "RS256");

  private final ServerNode node;
  private final SecretsKeyFile keyFile;

  public IdentityEndpoints(ServerNode node, SecretsKeyFile keyFile) {
    this.node = node;
    this.keyFile = keyFile;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/.well-known/openid-configuration",
                null,
                "getIssuer",
                "Describe the issuer of tasks' JWTs")
            .buildContent(Content.JSON, _ -> renderJson(IdentityEndpoints::describeIssuer)),
        Route.defineRoute(
                "GET", KEYS_PATH, null, "getSigningKeys", "Get the keys that verify tasks' JWTs")
            .buildContent(Content.JSON, _ -> renderJson(this::listKeys)),
        Route.defineRoute(
                "POST",
                "/v1/cluster/signing-keys",
                ADMIN,
                "rotateSigningKey",
                "Create a key for tasks' JWTs")
            .withBody(SigningKeyRequest.class)
            .buildJson(Acknowledgement.class, this::rotateKey));
  }

  /** The read is linearizable, so that no server publishes a revoked key. */
  private CompletableFuture<Content> renderJson(Function<ClusterInfo, Object> renderer) {
    return node.readState()
        .thenApply(state -> {
          if (state.getClusterInfo().getSigningKeysCount() == 0) {
            throw new ProblemException(404, "the cluster has no signing key");
          }
          return new Content(
              Content.JSON,
              ApiJson.MAPPER.writeValueAsBytes(renderer.apply(state.getClusterInfo())));
        });
  }

  private static Object describeIssuer(ClusterInfo cluster) {
    return Map.of(
        "issuer", cluster.getIdentityIssuer(),
        "jwks_uri", cluster.getIdentityIssuer().replaceFirst("/$", "") + KEYS_PATH,
        "response_types_supported", List.of("id_token"),
        "subject_types_supported", List.of("public"),
        "id_token_signing_alg_values_supported", ALGORITHMS);
  }

  private Object listKeys(ClusterInfo cluster) {
    List<SigningKey> keys = SigningKeys.listPublishedKeys(cluster, node.readWallMillis());
    return Map.of("keys", keys.stream().map(IdentityEndpoints::parsePublicKey).toList());
  }

  private static JsonNode parsePublicKey(SigningKey key) {
    return ApiJson.MAPPER.readTree(key.getPublicJwk());
  }

  private CompletableFuture<Acknowledgement> rotateKey(Exchange exchange) {
    SigningKeyRequest request = exchange.parseBody(SigningKeyRequest.class);
    if (request.algorithm() != null && !ALGORITHMS.contains(request.algorithm())) {
      throw new InvalidFieldException(
          "algorithm",
          "expected ES256 or RS256, found "
              + InvalidFieldException.quoteValue(request.algorithm()));
    }
    RotateSigningKey.Builder command =
        RotateSigningKey.newBuilder()
            .setIssuer(request.issuer() == null ? "" : ProviderFields.parseIssuer(request.issuer()))
            .setDelayMs(
                Units.parseDuration("delay", request.delay(), 10 * Units.MINUTE, 0, 7 * Units.DAY))
            .setRevokesEarlierKeys(Boolean.TRUE.equals(request.revoke()));
    return exchange
        .prepareWrite(state ->
            generateKey(
                state, request.algorithm() != null ? request.algorithm() : getAlgorithm(state)))
        .thenCompose(key ->
            Results.submitAndAcknowledge(
                exchange, Command.newBuilder().setRotateSigningKey(command.setKey(key))));
  }

  private static String getAlgorithm(ClusterState state) {
    List<SigningKey> keys = state.getClusterInfo().getSigningKeysList();
    return keys.isEmpty()
        ? ALGORITHMS.getFirst()
        : parsePublicKey(keys.getLast()).path("alg").asString();
  }

  private SigningKey generateKey(ClusterState state, String algorithm) {
    JWKGenerator<?> generator =
        algorithm.equals("RS256") ? new RSAKeyGenerator(2048) : new ECKeyGenerator(Curve.P_256);
    try {
      JWK key =
          generator
              .algorithm(JWSAlgorithm.parse(algorithm))
              .keyUse(KeyUse.SIGNATURE)
              .keyIDFromThumbprint(true)
              .generate();
      return SigningKey.newBuilder()
          .setId(key.getKeyID())
          .setPublicJwk(key.toPublicJWK().toJSONString())
          // No stored secret has a name with a space.
          .setPrivateJwk(
              keyFile.encryptSecret(state, "signing key " + key.getKeyID(), key.toJSONString()))
          .build();
    } catch (IOException | JOSEException failure) {
      throw new ProblemException(409, String.valueOf(failure.getMessage()));
    }
  }
}
