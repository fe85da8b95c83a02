package dev.tiller.server.inputs;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.SigningKey;
import dev.tiller.core.model.SigningKeys;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Signs the JWTs of tasks. Thread-safe. */
final class IdentitySigner {
  /** A verifier whose clock is behind by this much accepts a new JWT. */
  private static final int CLOCK_SKEW_MILLIS = 30_000;

  private static final int ERROR_RETRY_MILLIS = 1000;

  private record OpenedKey(JWSHeader header, JWSSigner signer) {}

  private final SecretsKeyFile keyFile;
  private @Nullable OpenedKey openedKey;

  IdentitySigner(SecretsKeyFile keyFile) {
    this.keyFile = keyFile;
  }

  /** Returns the {@link TaskIdentity#origin} of JWTs that are signed at {@code nowMillis}. */
  static long computeOrigin(ClusterState state, long nowMillis) {
    SigningKey key = SigningKeys.findSigningKey(state.getClusterInfo(), nowMillis);
    return key == null
        ? 0
        : Hashing.farmHashFingerprint64()
            .hashUnencodedChars(key.getId() + state.getClusterInfo().getIdentityIssuer())
            .asLong();
  }

  TaskIdentity signTokens(
      ClusterState state, AssignedSlot assigned, Task task, TaskTemplate template, long nowMillis) {
    long origin = computeOrigin(state, nowMillis);
    SigningKey key = SigningKeys.findSigningKey(state.getClusterInfo(), nowMillis);
    if (key == null) {
      String error =
          "the cluster has no signing key; an admin creates one with `tiller cluster rotate-signing-key`";
      return new TaskIdentity(Map.of(), error, origin, Long.MAX_VALUE);
    }
    JWTClaimsSet.Builder claims = createClaims(state, assigned, task, nowMillis);
    Map<String, String> tokensByPath = new HashMap<>();
    long renewAtMillis = Long.MAX_VALUE;
    try {
      OpenedKey opened = openKey(key);
      for (InlineFile file : state.unpackTemplate(template).getFilesList()) {
        if (file.hasIdentity()) {
          int ttlMillis = file.getIdentity().getTtlMs();
          claims
              .audience(file.getIdentity().getAudience())
              .expirationTime(toDate(nowMillis + ttlMillis));
          var jwt = new SignedJWT(opened.header, claims.build());
          jwt.sign(opened.signer);
          tokensByPath.put(file.getPath(), jwt.serialize());
          renewAtMillis = Math.min(renewAtMillis, nowMillis + ttlMillis / 2);
        }
      }
    } catch (IOException | ParseException | JOSEException failure) {
      return new TaskIdentity(
          Map.of(), "cannot sign: " + failure.getMessage(), origin, nowMillis + ERROR_RETRY_MILLIS);
    }
    return new TaskIdentity(tokensByPath, "", origin, renewAtMillis);
  }

  /** A child has the name of its template, so that one rule of a verifier covers every launch. */
  private static JWTClaimsSet.Builder createClaims(
      ClusterState state, AssignedSlot assigned, Task task, long nowMillis) {
    String namespace = Namespaces.getNamespace(assigned.jobName());
    String localName = Namespaces.getLocalName(assigned.jobName());
    String jobName = Objects.requireNonNullElse(JobSpecs.findTemplateName(localName), localName);
    return new JWTClaimsSet.Builder()
        .issuer(state.getClusterInfo().getIdentityIssuer())
        .subject(namespace + ":" + jobName)
        .issueTime(toDate(nowMillis))
        .notBeforeTime(toDate(nowMillis - CLOCK_SKEW_MILLIS))
        .claim("namespace", namespace)
        .claim("job", jobName)
        .claim("slot", Integer.toString(assigned.slot().getIndex()))
        .claim("task", Long.toString(task.getId()));
  }

  private static Date toDate(long millis) {
    return Date.from(Instant.ofEpochMilli(millis));
  }

  private synchronized OpenedKey openKey(SigningKey key)
      throws IOException, ParseException, JOSEException {
    if (openedKey == null || !openedKey.header.getKeyID().equals(key.getId())) {
      JWK jwk = JWK.parse(keyFile.decryptSecret(key.getPrivateJwk()));
      JWSAlgorithm algorithm = JWSAlgorithm.parse(jwk.getAlgorithm().getName());
      openedKey =
          new OpenedKey(
              new JWSHeader.Builder(algorithm).keyID(key.getId()).type(JOSEObjectType.JWT).build(),
              new DefaultJWSSignerFactory().createJWSSigner(jwk, algorithm));
    }
    return openedKey;
  }
}
