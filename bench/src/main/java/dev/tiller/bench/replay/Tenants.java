package dev.tiller.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.CreatedToken;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.SigningKeyRequest;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Namespaces;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** The namespaces, tokens and secrets with which a trace's requests are sent. */
final class Tenants {
  /** The namespace of every flood, whose jobs are not part of the history. */
  static final String FLOOD = "flood";

  /** The condition whose token may read every namespace, as its lists do. */
  static final String READERS = "readers";

  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);

  private final TraceEvent.Configure configuration;
  private final Set<String> jobNamespaces;
  private final Map<String, String> tokensByNamespace = new HashMap<>();

  /** Creates them in the cluster. */
  Tenants(Trace trace, TillerClient admin) {
    configuration = trace.getConfiguration();
    List<TraceJob> jobs =
        trace.selectEvents(TraceEvent.Submit.class).map(TraceEvent.Submit::job).toList();
    jobNamespaces =
        Stream.concat(
                Stream.of(configuration.resolveNamespace(null)),
                jobs.stream().map(this::resolveNamespace))
            .collect(toSet());
    if (configuration.namespace() != null) {
      Sets.union(jobNamespaces, Set.copyOf(configuration.conditions()))
          .forEach(namespace -> createTenant(admin, namespace));
    }
    if (trace.selectEvents(TraceEvent.Flood.class).findAny().isPresent()) {
      checkArgument(
          !jobNamespaces.contains(FLOOD), "the namespace %s is reserved for the op flood", FLOOD);
      if (!tokensByNamespace.containsKey(FLOOD)) {
        createTenant(admin, FLOOD);
      }
    }
    if (configuration.weight() > 0) {
      admin.execute(
          Api.putNamespace(
              configuration.resolveNamespace(null),
              new NamespaceDefinition(null, null, configuration.weight())));
    }
    if (jobs.stream().anyMatch(TraceJob::identity)) {
      admin.execute(
          Api.rotateSigningKey(new SigningKeyRequest("https://tiller.invalid", null, null, true)));
    }
    if (jobs.stream().anyMatch(job -> job.seats() > 0)) {
      admin.execute(Api.putResource("seats", TraceJob.SEAT_COUNT));
    }
    jobs.stream()
        .filter(job -> job.secret() != null)
        .map(job -> Map.entry(resolveNamespace(job), requireNonNull(job.secret())))
        .distinct()
        .forEach(secret ->
            admin.execute(
                Api.putSecret(secret.getValue(), UUID.randomUUID().toString())
                    .withNamespace(secret.getKey())));
  }

  Set<String> getJobNamespaces() {
    return jobNamespaces;
  }

  /** Returns {@code adminConfig} with the namespace and the token of {@code condition}. */
  ClientConfig configureCondition(ClientConfig adminConfig, String condition) {
    String namespace = configuration.resolveNamespace(condition);
    return configureNamespace(
        adminConfig, tokensByNamespace.containsKey(namespace) ? namespace : Namespaces.DEFAULT);
  }

  ClientConfig configureNamespace(ClientConfig adminConfig, String namespace) {
    return new ClientConfig(
        adminConfig.servers(),
        tokensByNamespace.getOrDefault(namespace, adminConfig.token()),
        adminConfig.caFile(),
        adminConfig.timeout(),
        adminConfig.minHedgeDelay(),
        namespace);
  }

  private String resolveNamespace(TraceJob job) {
    return configuration.resolveNamespace(job.condition());
  }

  /** A cluster that runs elsewhere may still have the tokens of an earlier run. */
  private void createTenant(TillerClient admin, String namespace) {
    admin.execute(
        Api.putNamespace(namespace, ApiJson.MAPPER.readValue("{}", NamespaceDefinition.class)));
    Instant now = Instant.now();
    CreatedToken token =
        admin.execute(
            Api.createToken(
                namespace + "-" + now.getEpochSecond(),
                TokenRole.DEPLOY,
                now.plus(TOKEN_LIFETIME),
                namespace.equals(READERS) ? null : List.of(namespace)));
    tokensByNamespace.put(namespace, token.secret());
  }
}
