package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;

import com.google.common.collect.Iterables;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.CaRotationStep;
import dev.tiller.client.model.CaStage;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.CurrentWorkers;
import dev.tiller.client.model.Reencryption;
import dev.tiller.client.model.SecretsKeyStep;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.ReencryptSecrets;
import dev.tiller.core.model.Secret;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EncryptedValues;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.server.config.ServerCredentials;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.AuditedWrite;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.secrets.SecretsKey;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of rotating the CA and the secrets key. Each server gets a key directly, so that none
 * is in the log or in a backup.
 */
public record RotationEndpoints(
    int serverId,
    ServerCredentials credentials,
    Supplier<List<String>> listCurrentWorkers,
    SecretsKeyFile keyFile) {
  private static final int MAX_REENCRYPTED_BYTES = 256 << 10;
  private static final int MAX_REENCRYPTED_COUNT = 256;
  private static final Parameter<Long> KEY_ID =
      new Parameter<>("key_id", Long.class, "The id of the new key.");

  /** Changes this server's files. It can be repeated. */
  private interface LocalStep {
    void run(ClusterState state) throws IOException;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "PUT",
                "/v1/cluster/ca",
                ADMIN,
                "advanceCa",
                "Take this server to a stage of a CA's rotation")
            .withBody(CaRotationStep.class)
            .buildJson(Acknowledgement.class, this::advanceCa),
        Route.defineRoute(
                "GET",
                "/v1/cluster/ca/workers",
                ADMIN,
                "listCurrentWorkers",
                "List this server's workers that have its CAs")
            .buildJson(
                CurrentWorkers.class,
                exchange ->
                    exchange.scanState(state ->
                        new CurrentWorkers(
                            listCurrentWorkers.get(),
                            credentials.getAuthorities().listTrustedNames(),
                            listUsedKeyIds(state)))),
        Route.defineRoute(
                "PUT",
                "/v1/cluster/secrets-key",
                ADMIN,
                "putSecretsKey",
                "Give this server a secrets key")
            .withBody(SecretsKeyStep.class)
            .buildJson(Acknowledgement.class, this::putSecretsKey),
        Route.defineRoute(
                "POST",
                "/v1/cluster/secrets-key/reencrypt",
                ADMIN,
                "reencryptSecrets",
                "Encrypt some secrets with a new key")
            .withParameters(KEY_ID)
            .buildJson(Reencryption.class, this::reencryptSecrets));
  }

  /** Before the first rotation, a state without secrets does not name the key of its backups. */
  private List<String> listUsedKeyIds(ClusterState state) {
    Set<Long> keyIds = new TreeSet<>();
    EncryptedValues.listValues(state).forEach(value -> keyIds.add(value.getKeyId()));
    if (EncryptedValues.getKeyId(state) != 0) {
      keyIds.add(EncryptedValues.getKeyId(state));
    } else {
      try {
        keyIds.add(keyFile.readKey().getId());
      } catch (IOException _) {
        // A cluster of version 0.1.0 has no key.
      }
    }
    return keyIds.stream().map(HexFormat.of()::toHexDigits).toList();
  }

  private CompletableFuture<Acknowledgement> advanceCa(Exchange exchange) {
    CaRotationStep step = exchange.parseBody(CaRotationStep.class);
    CaStage stage = Fields.requirePresent("stage", step.stage());
    String certificate = Fields.requirePresent("certificate", step.certificate());
    String privateKey = Fields.requirePresent("private_key", step.privateKey());
    return runLocalStep(
        exchange,
        step.serverId(),
        AuditRecord.newBuilder()
            .setAction("rotate_ca")
            .setDetail("stage=" + ApiJson.formatEnum(stage)),
        _ -> {
          try {
            credentials.advanceRotation(CertificateAuthority.parse(certificate, privateKey), stage);
          } catch (GeneralSecurityException | IllegalArgumentException invalid) {
            throw new InvalidFieldException("certificate", "is no CA with this private_key");
          }
        });
  }

  private CompletableFuture<Acknowledgement> putSecretsKey(Exchange exchange) {
    SecretsKeyStep step = exchange.parseBody(SecretsKeyStep.class);
    SecretsKey key = SecretsKey.tryParse(Fields.requirePresent("key", step.key()));
    if (key == null) {
      throw new InvalidFieldException("key", "is not a secrets key");
    }
    boolean isExclusive = Boolean.TRUE.equals(step.exclusive());
    return runLocalStep(
        exchange,
        step.serverId(),
        AuditRecord.newBuilder()
            .setAction("rotate_secrets_key")
            .setDetail("exclusive=" + isExclusive),
        state -> {
          if (!isExclusive) {
            keyFile.addKey(key);
          } else if (state.getClusterInfo().getSecretsKeyId() == key.getId()
              && Iterables.isEmpty(EncryptedValues.listValuesOfOtherKeys(state, key.getId()))) {
            keyFile.replaceAllKeys(key);
          } else {
            throw new ProblemException(409, "the cluster still needs another secrets key");
          }
        });
  }

  private CompletableFuture<Acknowledgement> runLocalStep(
      Exchange exchange, @Nullable Integer targetId, AuditRecord.Builder audit, LocalStep step) {
    if (Fields.requirePresent("server_id", targetId) != serverId) {
      throw new ProblemException(
          409, "this is server %d, not server %d".formatted(serverId, targetId));
    }
    return new AuditedWrite(exchange)
        .recordAudit(audit.setSubject("server-" + serverId))
        .thenCompose(_ ->
            exchange.prepareWrite(state -> {
              try {
                step.run(state);
                return new Acknowledgement(ChangeOutcome.UPDATED);
              } catch (IOException | IllegalStateException failure) {
                throw new ProblemException(
                    409, "server %d: %s".formatted(serverId, failure.getMessage()));
              }
            }));
  }

  private CompletableFuture<Reencryption> reencryptSecrets(Exchange exchange) {
    long keyId = Fields.requirePresent(KEY_ID.name(), exchange.findParameter(KEY_ID));
    return exchange
        .readState(state -> state)
        .thenCompose(state ->
            exchange
                .prepareWrite(_ -> createReplacements(state, keyId))
                .thenCompose(command ->
                    exchange.submitCommand(Command.newBuilder().setReencryptSecrets(command)))
                .thenApply(_ ->
                    new Reencryption(
                        Iterables.size(EncryptedValues.listValuesOfOtherKeys(state, keyId)))));
  }

  private ReencryptSecrets.Builder createReplacements(ClusterState state, long keyId) {
    ReencryptSecrets.Builder command = ReencryptSecrets.newBuilder().setKeyId(keyId);
    try {
      SecretsKey key = keyFile.readKey(keyId);
      if (key.getId() != keyId) {
        throw new IOException("it lacks the key " + keyId);
      }
      int byteCount = 0;
      for (Secret old : EncryptedValues.listValuesOfOtherKeys(state, keyId)) {
        if (byteCount >= MAX_REENCRYPTED_BYTES
            || command.getReplacementsCount() == MAX_REENCRYPTED_COUNT) {
          break;
        }
        byteCount += 2 * old.getSerializedSize();
        command
            .addReplacementsBuilder()
            .setName(old.getName())
            .setOldCiphertext(old.getCiphertext())
            .setCiphertext(
                key.encryptSecret(old.getName(), keyFile.decryptSecret(old)).getCiphertext());
      }
      return command;
    } catch (IOException failure) {
      throw new ProblemException(409, "server %d: %s".formatted(serverId, failure.getMessage()));
    }
  }
}
