package dev.tiller.bench.search;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;

/** Changes namespaces, secrets and tokens. Each action returns a description of what it chose. */
final class NamespaceActions {
  private static final int MAX_TOTAL_SECRET_BYTES = 20 << 20;

  private final InProcessCluster cluster;
  private final Draws draws;
  private final List<String> namespaces = new ArrayList<>(List.of(Namespaces.DEFAULT));
  private int tokenCount;

  NamespaceActions(InProcessCluster cluster, Draws draws) {
    this.cluster = cluster;
    this.draws = draws;
  }

  /** Returns the namespaces of a new group of jobs, and creates them if they are absent. */
  List<String> drawNamespaces() {
    if (draws.drawOneIn(2)) {
      return List.of(Namespaces.DEFAULT);
    }
    int count = draws.drawOneIn(3) ? draws.drawMagnitude(999) : 1;
    while (namespaces.size() <= count) {
      namespaces.add("team" + namespaces.size());
    }
    List<String> drawn = List.copyOf(namespaces.subList(1, 1 + count));
    drawn.forEach(name -> putNamespace(Namespace.newBuilder().setName(name)));
    return drawn;
  }

  /** A quota may be below what the namespace already uses. */
  String setLimits() {
    Namespace.Builder limits =
        Namespace.newBuilder()
            .setQuotaCpuMillis(1_000L * draws.drawCount(500_000))
            .setQuotaMemoryMib(4_096L * draws.drawCount(500_000))
            .setMaxPriority(draws.drawElement(List.of(50, 1_000)));
    List<String> names = draws.drawSubset(namespaces, namespaces.size());
    names.forEach(name -> putNamespace(limits.setName(name)));
    return "set a quota of %d millicores for %d namespaces"
        .formatted(limits.getQuotaCpuMillis(), names.size());
  }

  /** Purges its jobs and deletes its secrets first. Their tasks and volumes remain. */
  String recreateNamespace() {
    String name = "team1";
    for (JobState job : cluster.getState().getNamespaceJobs(name)) {
      cluster.submitCommand(
          Command.newBuilder().setStopJob(StopJob.newBuilder().setName(job.name()).setPurge(true)));
    }
    deleteSecrets(name);
    cluster.submitCommand(
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName(name)));
    putNamespace(Namespace.newBuilder().setName(name));
    return "delete and create namespace " + name;
  }

  String changeSecrets() {
    String namespace = namespaces.get(draws.drawIndex(Math.min(2, namespaces.size())));
    if (draws.drawOneIn(4)) {
      deleteSecrets(namespace);
      return "delete the secrets of " + namespace;
    }
    int count = draws.drawCount(50_000);
    int byteCount = draws.drawMagnitude(Math.min(64 << 10, MAX_TOTAL_SECRET_BYTES / count));
    var secret = Secret.newBuilder().setCiphertext(ByteString.copyFrom(new byte[byteCount]));
    for (int index = 0; index < count; index++) {
      secret.setName(Namespaces.qualifyName(namespace, "secret" + index));
      cluster.submitCommand(Command.newBuilder().setPutSecret(secret));
    }
    return "put %d secrets of %d bytes in %s".formatted(count, byteCount, namespace);
  }

  /** The new tokens may all expire at once. */
  String changeTokens() {
    int count = draws.drawCount(10_000);
    Token.Builder token =
        Token.newBuilder()
            .setRole(Token.Role.DEPLOY)
            .addAllNamespaces(draws.drawSubset(namespaces, 8))
            .setExpiresAtMs(draws.drawOneIn(2) ? 0 : cluster.createCheckpoint().nowMs() + 20_000);
    for (int index = 0; index < count; index++) {
      token.setName("token" + tokenCount).setHash("%064x".formatted(tokenCount++));
      cluster.submitCommand(Command.newBuilder().setPutToken(token));
    }
    cluster.submitCommand(
        Command.newBuilder()
            .setRevokeToken(
                RevokeToken.newBuilder().setName("token" + draws.drawIndex(tokenCount))));
    return "create %d tokens, and revoke one".formatted(count);
  }

  private void deleteSecrets(String namespace) {
    for (Secret secret : cluster.getState().getSecrets()) {
      if (Namespaces.getNamespace(secret.getName()).equals(namespace)) {
        cluster.submitCommand(
            Command.newBuilder()
                .setDeleteSecret(DeleteSecret.newBuilder().setName(secret.getName())));
      }
    }
  }

  private void putNamespace(Namespace.Builder namespace) {
    cluster.submitCommand(
        Command.newBuilder().setPutNamespace(namespace.setWeight(draws.drawMagnitude(100))));
  }
}
