package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.RotateSigningKey;
import dev.tiller.core.model.SigningKey;
import dev.tiller.server.inputs.InputFixture.Connection;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityInputsTest {
  private InputFixture fixture;

  @BeforeEach
  void createJob(@TempDir Path directory) throws Exception {
    fixture = new InputFixture(directory);
    fixture.raiseFeatureLevel();
    fixture.registerWorker("w");
    String jwk =
        new ECKeyGenerator(Curve.P_256).algorithm(JWSAlgorithm.ES256).generate().toJSONString();
    SigningKey.Builder key =
        SigningKey.newBuilder().setId("k").setPrivateJwk(fixture.key.encryptSecret("k", jwk));
    fixture.decideCommand(
        Command.newBuilder()
            .setRotateSigningKey(
                RotateSigningKey.newBuilder().setIssuer("https://example.com").setKey(key)));
    fixture.putSecret("password", "1");
    fixture.putJob(
        "a",
        "'files':[{'path':'a.jwt','identity':{'audience':'x','ttl':'10s'}},{'path':'b','template':'{{secrets.password}}'}]");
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
}
