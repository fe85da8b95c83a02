package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.EnvFile;
import dev.tiller.protocol.wire.TaskInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N1321: secrets in a template with {@code env: true}. */
class EnvTemplateTest {
  private InputFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.raiseFeatureLevel();
    fixture.registerWorker("a");
  }

  private TaskInputs renderTemplate(String template, String secretValue) {
    fixture.putSecret("s", secretValue);
    String json = template.replace("\n", "\\n").replace("'", "\\u0027").replace("\"", "\\u0022");
    fixture.putJob("web", "'files':[{'path':'a','env':true,'template':'%s'}]".formatted(json));
    InputFixture.Connection connection = fixture.subscribeToJob("web");
    fixture.sendAllInputs();
    return connection.messages.getLast();
  }

  private Map<String, String> renderVariables(String template, String secretValue) {
    return EnvFile.parseVariables(renderTemplate(template, secretValue).getFiles(0).getContent());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"plain", "pa #ss", "a\nOTHER=1", "\"x\"y", "it's \\t \"$1\"\\", " a\r\n", "'"})
  void secretInAValueArrivesUnchanged(String secret) {
    String template =
        """
        # DISABLED={{secrets.s}}
        PLAIN={{secrets.s}} # not {{secrets.s}}
        export URL=db://app:{{secrets.s}}@db
        SINGLE='{{secrets.s}}'
        DOUBLE="\\u00e9{{secrets.s}}"
        FIXED=1 # not {{secrets.s}}
        """
            .replace("\\", "\\\\");

    assertThat(renderVariables(template, secret))
        .isEqualTo(
            Map.of(
                "PLAIN",
                secret,
                "URL",
                "db://app:" + secret + "@db",
                "SINGLE",
                secret,
                "DOUBLE",
                "é" + secret,
                "FIXED",
                "1"));
  }

  @Test
  void secretOutsideAValueDefinesVariables() {
    assertThat(renderVariables("{{secrets.s}}\nC=3", "A=1\nB='two\nlines'"))
        .isEqualTo(Map.of("A", "1", "B", "two\nlines", "C", "3"));
  }

  @Test
  void variableOfTheTaskIsLeftToTheWorker() {
    String content =
        renderTemplate("URL={{secrets.s}}@{{env.TILLER_WORKER}}", "it's").getFiles(0).getContent();

    assertThat(EnvFile.parseVariables(EnvFile.replacePlaceholders(content, key -> key + " #\"")))
        .isEqualTo(Map.of("URL", "it's@:TILLER_WORKER #\""));
  }

  @Test
  void insertedSecretsCountTowardTheSizeLimit() {
    assertThat(renderTemplate("A=" + "{{secrets.s}}".repeat(17), "x".repeat(64_000)).getError())
        .contains("total more than 1048576 bytes");
  }
}
