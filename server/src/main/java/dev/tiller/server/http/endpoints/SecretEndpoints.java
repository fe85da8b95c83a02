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
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EncryptedValues;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import dev.tiller.server.templates.FileTemplate;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The routes of secrets. None returns a value. */
public final class SecretEndpoints {
  private static final int MAX_VALUE_BYTES = 64 << 10;

  private final ServerNode node;
  private final SecretsKeyFile keyFile;
  private volatile String keyProblem = "";

  public SecretEndpoints(ServerNode node, SecretsKeyFile keyFile) {
    this.node = node;
    this.keyFile = keyFile;
  }

  /** Compares this server's key with that of the stored secrets. It reads a file. */
  public void checkKey(ClusterState state) {
    long keyId = EncryptedValues.getKeyId(state);
    try {
      keyProblem =
          keyId == 0 || keyFile.readKey(keyId).getId() == keyId
              ? ""
              : "this server has another secrets.key than the stored secrets need";
    } catch (IOException _) {
      keyProblem = "this server cannot read the secrets.key that the stored secrets need";
    }
  }

  /** Returns what the latest {@link #checkKey} found, or an empty string. */
  public String getKeyProblem() {
    return keyProblem;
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
            .withParameters(Deletions.FORCE)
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
      secret = keyFile.encryptSecret(node.getLocalState(), name, value);
    } catch (IOException failure) {
      return Results.acknowledgeRepeat(
          exchange, new ProblemException(409, String.valueOf(failure.getMessage())));
    }
    return Results.submitAndAcknowledge(exchange, Command.newBuilder().setPutSecret(secret));
  }

  private static CompletableFuture<Acknowledgement> deleteSecret(Exchange exchange) {
    String name = parseName(exchange);
    return Deletions.submitUnlessUsed(
        exchange,
        Command.newBuilder().setDeleteSecret(DeleteSecret.newBuilder().setName(name)),
        state -> describeUse(state, name));
  }

  private static Optional<String> describeUse(ClusterState state, String name) {
    return findUser(state, name)
        .map(job ->
            "job=%s uses secret=%s, and could start no task without it; stop the job, or force the deletion"
                .formatted(job.name(), name))
        .or(() ->
            state.getClusterInfo().getIdentityProvidersList().stream()
                .filter(provider -> provider.getClientSecretName().equals(name))
                .filter(_ -> state.getSecrets().findSecret(name) != null)
                .findAny()
                .map(provider ->
                    "provider=%s uses secret=%s, and could log nobody in without it; change the provider, or force the deletion"
                        .formatted(provider.getName(), name)));
  }

  private static Optional<JobState> findUser(ClusterState state, String secretName) {
    String namespace = Namespaces.getNamespace(secretName);
    return state.getSecrets().findSecret(secretName) == null
        ? Optional.empty()
        : Deletions.streamUnfinishedJobs(state)
            .filter(job -> Namespaces.getNamespace(job.name()).equals(namespace))
            .filter(job -> usesSecret(state, job, Namespaces.getLocalName(secretName)))
            .findAny();
  }

  private static boolean usesSecret(ClusterState state, JobState job, String localName) {
    return Deletions.streamStartableSpecs(job)
        .anyMatch(spec ->
            spec.getTask().getRegistrySecret().equals(localName)
                || spec.getTask().getSecretsList().stream()
                    .anyMatch(variable -> variable.getSecretName().equals(localName))
                || state.unpackSpec(spec).getTask().getFilesList().stream()
                    .filter(file -> file.getTemplate() && file.getContent().contains(localName))
                    .anyMatch(file ->
                        new FileTemplate(file.getContent()).getSecretNames().contains(localName)));
  }

  private static String parseName(Exchange exchange) {
    return exchange.getScope().qualifyName(Fields.parseName("name", exchange.getPathName()));
  }
}
