package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Streams;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.SecretInfo;
import dev.tiller.client.model.SecretRequest;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.ProblemException;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The routes of secrets. None returns a value. */
public final class SecretEndpoints {
  private static final int MAX_VALUE_BYTES = 64 << 10;

  private final SecretsKeyFile keyFile;

  public SecretEndpoints(SecretsKeyFile keyFile) {
    this.keyFile = keyFile;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/secrets",
                READ,
                "listSecrets",
                "List secrets by name, without their values")
            .buildPaged(SecretInfo.class, SecretEndpoints::listSecrets),
        Route.defineRoute("PUT", "/v1/secrets/{name}", DEPLOY, "putSecret", "Store a secret")
            .withBody(SecretRequest.class)
            .buildJson(Acknowledgement.class, this::putSecret),
        Route.defineRoute("DELETE", "/v1/secrets/{name}", DEPLOY, "deleteSecret", "Delete a secret")
            .buildJson(Acknowledgement.class, SecretEndpoints::deleteSecret));
  }

  private static CompletableFuture<Page<SecretInfo>> listSecrets(Exchange exchange) {
    var paging = new Paging(exchange);
    Predicate<String> inScope = exchange.getScope().createListFilter();
    return exchange.readState(
        state -> state.getSecrets().size(),
        state ->
            paging.selectByName(
                Streams.stream(state.getSecrets()).filter(secret -> inScope.test(secret.getName())),
                Secret::getName,
                SecretEndpoints::renderSecret));
  }

  private static SecretInfo renderSecret(Secret secret) {
    return new SecretInfo(
        Namespaces.getLocalName(secret.getName()),
        secret.getVersion(),
        Instant.ofEpochMilli(secret.getUpdatedAtMs()),
        Namespaces.getNamespace(secret.getName()));
  }

  private CompletableFuture<Acknowledgement> putSecret(Exchange exchange) {
    String name = parseName(exchange);
    String value =
        Fields.parseText(
            "value",
            Fields.requirePresent("value", exchange.parseBody(SecretRequest.class).value()),
            MAX_VALUE_BYTES);
    Secret secret;
    try {
      secret = keyFile.readKey().encryptSecret(name, value);
    } catch (IOException failure) {
      return Results.acknowledgeRepeat(
          exchange, new ProblemException(409, String.valueOf(failure.getMessage())));
    }
    return Results.submitAndAcknowledge(exchange, Command.newBuilder().setPutSecret(secret));
  }

  private static CompletableFuture<Acknowledgement> deleteSecret(Exchange exchange) {
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setDeleteSecret(DeleteSecret.newBuilder().setName(parseName(exchange))));
  }

  private static String parseName(Exchange exchange) {
    return exchange.getScope().qualifyName(Fields.parseName("name", exchange.getPathName()));
  }
}
