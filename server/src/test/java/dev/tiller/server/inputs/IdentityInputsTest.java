package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.SignedJWT;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.RotateSigningKey;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.SigningKey;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.inputs.InputFixture.Connection;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityInputsTest {
  private static final String IDENTITY_FILE =
      "'files':[{'path':'a.jwt','identity':{'audience':'x','ttl':'10s'}}]";

  private final Queue<Runnable> pendingSignatures = new ArrayDeque<>();
  private InputFixture fixture;

  @BeforeEach
  void createJob(@TempDir Path directory) throws Exception {
    fixture = new InputFixture(directory);
    fixture.raiseFeatureLevel();
    fixture.registerWorker("w");
    rotateKey("k");
    fixture.putSecret("password", "1");
    fixture.putJob(
        "a",
        "'files':[{'path':'a.jwt','identity':{'audience':'x','ttl':'10s'}},{'path':'b','template':'{{secrets.password}}'}]");
  }

  @Test
  void otherJobGetsItsSecretWhileNoSignatureFinishes() {
    fixture.signingExecutor = pendingSignatures::add;
    fixture.putJob("many", "'count':100," + IDENTITY_FILE);
    fixture.putJob("other", "'secrets':{'PASSWORD':'password'}");
    Connection signed = subscribeToTasks("many", /* standby= */ false, Map.of());
    Connection other = fixture.subscribeToJob("other");

    fixture.sendAllInputs();

    assertThat(other.messages).hasSize(1);
    assertThat(signed.messages).isEmpty();
    assertThat(pendingSignatures).hasSize(IdentityScheduler.MAX_SIGNING_COUNT);
    finishSignatures(100);
    assertThat(signed.getContents()).hasSize(100).doesNotHaveDuplicates();
  }

  /** N1964. */
  @Test
  void templateBeyondTheLimitLeavesTheJwtAndTheOtherFiles() {
    fixture.putSecret("large", "x".repeat(60_000));
    fixture.putJob(
        "b",
        ("'files':[{'path':'a','template':'%s'},{'path':'b.jwt','identity':{'audience':'x'}},"
                + "{'path':'c','template':'{{secrets.password}}'}]")
            .formatted("{{secrets.large}}".repeat(20)));

    Connection connection = fixture.subscribeToJob("b");
    fixture.sendAllInputs();

    assertThat(connection.messages.getLast().getError()).contains("template a");
    assertThat(listPaths(connection)).containsExactly("b.jwt", "c");
  }

  /** N1960: that version decides whether a restart that has failed is repeated. */
  @Test
  void renewalOfAJwtIsNoChangeOfTheFilesThatRestartItsTask() {
    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();
    Task task = fixture.getTasks("a").getFirst();
    long changeVersion = fixture.subscriptions.getChangeVersion("a", task);
    fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("a").setCount(2)));

    fixture.advanceBy(6_000);

    assertThat(connection.messages).hasSize(2);
    assertThat(fixture.subscriptions.getChangeVersion("a", task)).isEqualTo(changeVersion);
  }

  /** N1783. */
  @Test
  void stoppingTaskOfARecreatedJobGetsItsJwtAndTemplates() {
    fixture.raiseFeatureLevel(5);
    fixture.finishRollout("a");
    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();
    fixture.decideCommand(
        Command.newBuilder().setStopJob(StopJob.newBuilder().setName("a").setPurge(true)));
    fixture.putJob("a", "'count':0");

    fixture.advanceBy(6_000);

    assertThat(connection.messages).hasSize(2);
    assertThat(listPaths(connection)).containsExactly("a.jwt", "b");
  }

  @Test
  void newPrimarySignsOnlyWhenTheWorkersJwtIsDue() {
    Map<Long, IdentityStamp> stamps = getFirstStamps();
    fixture.advanceBy(1_000);
    fixture.replaceServer();

    Connection connection = subscribeToTasks("a", /* standby= */ false, stamps);
    fixture.advanceBy(3_900);
    assertThat(connection.messages).hasSize(1);
    assertThat(listPaths(connection)).containsExactly("b");
    assertThat(connection.messages.getLast().getError()).isEmpty();
    assertThat(connection.messages.getLast().hasIdentityStamp()).isFalse();

    fixture.advanceBy(100);
    assertThat(listPaths(connection)).containsExactly("a.jwt", "b");
  }

  @Test
  void newPrimaryReplacesAJwtOfARevokedKey() throws Exception {
    Map<Long, IdentityStamp> stamps = getFirstStamps();
    rotateKey("next");
    fixture.replaceServer();

    Connection connection = subscribeToTasks("a", /* standby= */ false, stamps);
    fixture.sendAllInputs();

    assertThat(getKeyId(connection)).isEqualTo("next");
  }

  @Test
  void requestWithoutAStampGetsAJwtAfterOneWithAStamp() {
    Map<Long, IdentityStamp> stamps = getFirstStamps();
    subscribeToTasks("a", /* standby= */ false, stamps);

    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();

    assertThat(listPaths(connection)).containsExactly("a.jwt", "b");
  }

  @Test
  void keyThatChangesDuringASignatureSignsAgain() throws Exception {
    fixture.signingExecutor = pendingSignatures::add;
    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();
    rotateKey("next");
    fixture.advanceBy(100);
    finishSignatures(1);

    fixture.advanceBy(100);
    finishSignatures(1);

    assertThat(getKeyId(connection)).isEqualTo("next");
  }

  @Test
  void hedgedRequestsWaitForThoseOfPrimaries() {
    fixture.signingExecutor = pendingSignatures::add;
    fixture.putJob("hedged", "'count':30," + IDENTITY_FILE);
    fixture.putJob("many", "'count':30," + IDENTITY_FILE);
    Connection standby = subscribeToTasks("hedged", /* standby= */ true, Map.of());
    Connection primary = subscribeToTasks("many", /* standby= */ false, Map.of());

    finishSignatures(30);
    assertThat(primary.messages).hasSize(30);
    assertThat(standby.messages).isEmpty();

    fixture.getTasks("hedged").forEach(task -> fixture.reportTask(task, true, StopReason.NONE));
    fixture.advanceBy(100);
    finishSignatures(IdentityScheduler.MAX_SIGNING_COUNT);
    assertThat(pendingSignatures).isEmpty();
  }

  @Test
  void firstJwtDoesNotWaitForAllRenewals() {
    fixture.putJob("many", "'count':100," + IDENTITY_FILE);
    Connection renewed = subscribeToTasks("many", /* standby= */ false, Map.of());
    fixture.sendAllInputs();
    fixture.signingExecutor = pendingSignatures::add;
    fixture.advanceBy(5_000);

    Connection connection = fixture.subscribeToJob("a");
    finishSignatures(IdentityScheduler.MAX_SIGNING_COUNT + 2);

    assertThat(connection.messages).hasSize(1);
    finishSignatures(101 - IdentityScheduler.MAX_SIGNING_COUNT - 2);
    assertThat(renewed.messages).hasSize(200);
  }

  /** N1401: the state no longer has the content of that revision either. */
  @Test
  void stoppingTaskOfADroppedRevisionGetsNoJwt() {
    putLargeJob(0);
    Task task = fixture.getTasks("large").getFirst();
    Connection connection = fixture.subscribeToJob("large");
    fixture.sendAllInputs();
    // Below feature level 5, a new job drops all versions of the purged one.
    fixture.decideCommand(
        Command.newBuilder().setStopJob(StopJob.newBuilder().setName("large").setPurge(true)));
    putLargeJob(1);
    assertThat(fixture.getTasks("large")).anyMatch(live -> live.getId() == task.getId());
    assertThat(fixture.getState().findJob("large").findTaskVersion(task.getRevision())).isNull();

    fixture.advanceBy(5_000);

    assertThat(connection.messages).hasSize(1);
  }

  /** N1803, and N1783 with a template that is stored in chunks. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stoppingTaskGetsItsJwtAfterManyUpdates(boolean isPurged) {
    fixture.raiseFeatureLevel(5);
    putLargeJob(0);
    Connection connection = fixture.subscribeToJob("large");
    fixture.sendAllInputs();
    if (isPurged) {
      fixture.decideCommand(
          Command.newBuilder().setStopJob(StopJob.newBuilder().setName("large").setPurge(true)));
    }
    for (int revision = 1; revision <= 20; revision++) {
      putLargeJob(revision);
    }

    fixture.advanceBy(5_000);

    assertThat(connection.messages).hasSize(2);
  }

  private void putLargeJob(int revision) {
    String value = Integer.toString(revision).repeat(4_000);
    fixture.putJob("large", "'env':{'A':'%s'},%s".formatted(value, IDENTITY_FILE));
  }

  @Test
  void closedConnectionCausesNoRenewals() {
    fixture.putJob("many", "'count':100," + IDENTITY_FILE);
    Connection connection = subscribeToTasks("many", /* standby= */ false, Map.of());
    fixture.sendAllInputs();
    fixture.signingExecutor = pendingSignatures::add;

    fixture.subscriptions.removeConnection(connection);
    fixture.advanceBy(5_000);
    fixture.advanceBy(5_000);

    assertThat(pendingSignatures).isEmpty();
  }

  @Test
  void jwtChangesOnlyAfterHalfOfItsLifetime() {
    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();
    fixture.putSecret("password", "2");
    fixture.advanceBy(4_900);
    assertThat(connection.getContents())
        .hasSize(2)
        .containsOnly(connection.getContents().getFirst());

    fixture.advanceBy(100);

    assertThat(connection.getContents().stream().distinct()).hasSize(2);
  }

  @Test
  void taskGetsNoJwtWhileItsLeaseMayHaveEnded() {
    fixture.areTasksLeased = false;
    Connection connection = fixture.subscribeToJob("a");
    fixture.advanceBy(100);
    assertThat(connection.messages).isEmpty();

    fixture.areTasksLeased = true;
    fixture.advanceBy(100);
    assertThat(connection.messages).hasSize(1);

    fixture.areTasksLeased = false;
    fixture.putSecret("password", "2");
    fixture.advanceBy(6_000);
    assertThat(connection.getContents())
        .hasSize(2)
        .containsOnly(connection.getContents().getFirst());
  }

  private void rotateKey(String keyId) throws Exception {
    String jwk =
        new ECKeyGenerator(Curve.P_256).algorithm(JWSAlgorithm.ES256).generate().toJSONString();
    SigningKey.Builder key =
        SigningKey.newBuilder().setId(keyId).setPrivateJwk(fixture.key.encryptSecret(keyId, jwk));
    fixture.decideCommand(
        Command.newBuilder()
            .setRotateSigningKey(
                RotateSigningKey.newBuilder().setIssuer("https://example.com").setKey(key)));
  }

  private Connection subscribeToTasks(
      String jobName, boolean standby, Map<Long, IdentityStamp> stamps) {
    var connection = new Connection("w");
    connection.standby = standby;
    List<Long> taskIds = fixture.getTasks(jobName).stream().map(Task::getId).toList();
    fixture.subscriptions.addTasks(fixture.getState(), connection, taskIds, Map.of(), stamps);
    return connection;
  }

  private Map<Long, IdentityStamp> getFirstStamps() {
    Connection connection = fixture.subscribeToJob("a");
    fixture.sendAllInputs();
    TaskInputs inputs = connection.messages.getFirst();
    return Map.of(inputs.getTaskIds(0), inputs.getIdentityStamp());
  }

  private void finishSignatures(int signatureCount) {
    fixture.sendAllInputs();
    for (int count = 0; count < signatureCount; count++) {
      pendingSignatures.remove().run();
      fixture.sendAllInputs();
    }
  }

  private static List<String> listPaths(Connection connection) {
    return connection.messages.getLast().getFilesList().stream().map(InlineFile::getPath).toList();
  }

  private static String getKeyId(Connection connection) throws Exception {
    return SignedJWT.parse(connection.getContents().getLast()).getHeader().getKeyID();
  }
}
