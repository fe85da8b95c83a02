package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskIdentityTest {
  private static final String JOB =
      """
      name: invoices
      count: 2
      command: [sh, -c, 'while true; do cat vault.jwt; echo; sleep 0.2; done']
      files: [{path: vault.jwt, identity: {audience: vault, ttl: %s}}]
      update: {min_healthy: 0s}
      """;

  private Cli cli;
  private String issuer;
  private String taskId;

  @Test
  void taskKeepsAVerifiableJwtThroughRenewalsAndRotations(@TempDir Path directory)
      throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=3",
            "--workers=1",
            "--base-port=" + FreePorts.findBasePort(200))) {
      cli = cluster.cli;
      issuer =
          Files.readString(cluster.dataDirectory.resolve("env"))
              .replaceFirst("(?s).*?(http://[0-9.:]+).*", "$1");
      assertThat(
              cli.runCommand("job", "run", cli.writeFile("job.yaml", JOB.formatted("1h"))).stderr())
          .contains("no signing key");
      cli.runSuccessfully("cluster", "rotate-signing-key", "--issuer", issuer);
      cli.runSuccessfully("job", "run", cli.writeFile("job.yaml", JOB.formatted("1m")));
      var tasks = cli.readJson("task", "list", "--state=running");
      taskId = tasks.get(1).get("id").asString();

      SignedJWT first = awaitJwt(_ -> true);
      JWTClaimsSet claims = verifyJwt(first);
      assertThat(claims.getClaims())
          .containsEntry("iss", issuer)
          .containsEntry("sub", "default:invoices")
          .containsEntry("slot", tasks.get(1).get("slot").asString())
          .containsEntry("task", taskId);
      assertThat(claims.getAudience()).containsExactly("vault");
      SignedJWT renewed = awaitJwt(jwt -> !jwt.serialize().equals(first.serialize()));
      assertThat(verifyJwt(renewed).getIssueTime()).isBefore(claims.getExpirationTime());

      cli.runSuccessfully("cluster", "rotate-signing-key", "--algorithm=RS256", "--delay=1s");
      SignedJWT rotated =
          awaitJwt(jwt -> jwt.getHeader().getAlgorithm().equals(JWSAlgorithm.RS256));
      verifyJwt(rotated);
      assertThat(fetchKeys().getKeyByKeyId(first.getHeader().getKeyID())).isNotNull();

      cli.runSuccessfully("cluster", "rotate-signing-key", "--revoke");
      assertThatThrownBy(() -> verifyJwt(rotated)).hasMessageContaining("no matching key");
      verifyJwt(
          awaitJwt(jwt -> !jwt.getHeader().getKeyID().equals(rotated.getHeader().getKeyID())));
      assertThat(cli.readJson("task", "status", taskId).get("state").asString())
          .isEqualTo("running");
    }
  }

  private SignedJWT readJwt() throws Exception {
    var lines = cli.runSuccessfully("task", "logs", taskId).lines().toList();
    // The last line may be incomplete.
    return lines.size() < 2 ? null : SignedJWT.parse(lines.get(lines.size() - 2));
  }

  private SignedJWT awaitJwt(Predicate<SignedJWT> condition) {
    return Awaitility.await()
        .atMost(Cli.TIMEOUT)
        .until(this::readJwt, jwt -> jwt != null && condition.test(jwt));
  }

  private JWKSet fetchKeys() throws Exception {
    return JWKSet.load(OIDCProviderMetadata.resolve(new Issuer(issuer)).getJWKSetURI().toURL());
  }

  private JWTClaimsSet verifyJwt(SignedJWT jwt) throws Exception {
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            Set.of(JWSAlgorithm.ES256, JWSAlgorithm.RS256), new ImmutableJWKSet<>(fetchKeys())));
    return processor.process(jwt.serialize(), null);
  }
}
