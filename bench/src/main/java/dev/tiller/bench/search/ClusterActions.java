package dev.tiller.bench.search;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.BeginBatch;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.model.ReleaseHold;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import java.util.List;

/** What administrators do to the whole cluster. Each action returns a description. */
final class ClusterActions {
  private static final int SECRETS_PER_COMMAND = 16;

  private final InProcessCluster cluster;
  private final Draws draws;
  private int keyCount;

  ClusterActions(InProcessCluster cluster, Draws draws) {
    this.cluster = cluster;
    this.draws = draws;
  }

  String changeSettings() {
    return switch (draws.drawIndex(4)) {
      case 0 -> setSeats();
      case 1 -> changeProviders();
      case 2 -> rotateKeys();
      default -> recordEvents();
    };
  }

  /** The count may be 0, or below what tasks already hold. */
  String setSeats() {
    int nameCount = draws.drawMagnitude(256);
    int seatCount = draws.drawOneIn(10) ? 0 : draws.drawMagnitude(10_000);
    for (String name : JobGroup.listValues(JobOptions.SEAT_PREFIX, nameCount)) {
      cluster.submitCommand(
          Command.newBuilder().setSetClusterResource(NamedCounts.createEntry(name, seatCount)));
    }
    return "set %d resources to %d seats".formatted(nameCount, seatCount);
  }

  /** Deleting a provider revokes its tokens. */
  private String changeProviders() {
    IdentityProvider.Builder provider =
        IdentityProvider.newBuilder().setIssuer("https://example.com").setAudience("tiller");
    int ruleCount = draws.drawMagnitude(256);
    for (String team : JobGroup.listValues("team", ruleCount)) {
      IdentityProvider.Rule.Builder rule = provider.addRulesBuilder();
      rule.addClaimsBuilder().setKey("groups").setValue(team);
      rule.getGrantBuilder().setRole(Token.Role.DEPLOY).addNamespaces(team);
    }
    List<String> names = JobGroup.listValues("provider", draws.drawMagnitude(16));
    for (String name : names) {
      cluster.submitCommand(Command.newBuilder().setPutIdentityProvider(provider.setName(name)));
    }
    int loginCount = draws.drawCount(10_000);
    for (int index = 0; index < loginCount; index++) {
      Token.Builder token =
          Token.newBuilder()
              .setName("login" + index)
              .setHash("f%063x".formatted(index))
              .setRole(Token.Role.DEPLOY)
              .setProviderName(names.getFirst())
              .setExpiresAtMs(cluster.createCheckpoint().nowMs() + 3_600_000);
      cluster.submitCommand(Command.newBuilder().setPutToken(token));
    }
    if (draws.drawOneIn(2)) {
      cluster.submitCommand(Command.newBuilder().setDeleteIdentityProvider(names.getFirst()));
    }
    return "put %d providers with %d rules and %d logins"
        .formatted(names.size(), ruleCount, loginCount);
  }

  private String rotateKeys() {
    Command.Builder rotation = Command.newBuilder();
    rotation
        .getRotateSigningKeyBuilder()
        .setIssuer("https://example.com")
        .setDelayMs(draws.drawMagnitude(60_000))
        .setRevokesEarlierKeys(draws.drawOneIn(2))
        .getKeyBuilder()
        .setId("key" + keyCount++);
    cluster.submitCommand(rotation);
    Iterable<Secret> secrets = cluster.getState().getSecrets();
    for (List<Secret> part : Iterables.partition(secrets, SECRETS_PER_COMMAND)) {
      Command.Builder command = Command.newBuilder();
      part.forEach(secret ->
          command
              .getReencryptSecretsBuilder()
              .addReplacementsBuilder()
              .setName(secret.getName())
              .setOldCiphertext(secret.getCiphertext())
              .setCiphertext(secret.getCiphertext()));
      cluster.submitCommand(command);
    }
    return "rotate the signing key, and reencrypt the secrets";
  }

  private String recordEvents() {
    int count = draws.drawCount(10_000);
    for (int index = 0; index < count; index++) {
      Incident.Builder incident =
          Incident.newBuilder().setKind(Incident.Kind.DUPLICATE_WORKER).setSubject("w" + index);
      cluster.submitCommand(Command.newBuilder().setRecordIncident(incident));
      cluster.submitCommand(Command.newBuilder().setRecordAudit(RecordAudit.getDefaultInstance()));
      cluster.submitCommand(Command.newBuilder().setBeginBatch(BeginBatch.getDefaultInstance()));
    }
    cluster.submitCommand(Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()));
    return "record %d incidents, audit records and batches".formatted(count);
  }
}
