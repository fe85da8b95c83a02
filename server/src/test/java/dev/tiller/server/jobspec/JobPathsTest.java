package dev.tiller.server.jobspec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobPathsTest {
  private static final String ARTIFACTS = "artifacts: [{sha256: " + "a".repeat(64) + ", ";

  @ParameterizedTest
  @ValueSource(strings = {"\\u2028", "\\u2029", "\\u0085"})
  void lineSeparatorDefeatsNoCheck(String separator) {
    String path = "path: \"" + separator + "/../../outside\"}]";

    assertRefused("volumes: [{name: d, " + path, "inside the task's directory");
    assertRefused("files: [{content: x, " + path, "inside the task's directory");
    assertRefused(ARTIFACTS + "url: 'http://a/b', " + path, "inside the task's directory");
    assertRefused("volumes: [{name: d, path: \"/usr/" + separator + "\"}]", "system directory");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%0A/..", "%E2%80%A8/", "a%0Ab", "a%00"})
  void artifactNeedsAValidFileName(String urlPath) {
    assertRefused(ARTIFACTS + "url: 'http://a/" + urlPath + "'}]", "must name the file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/task", "/task/conf", "/task/conf/password/below"})
  void volumeInTheTaskDirectoryOfAContainerHidesNoFile(String path) {
    String volumes = "volumes: [{name: d, path: " + path + "}]";
    String fields = volumes + ", files: [{path: conf/password, content: x}]";

    assertRefused(fields + ", image: app", "conflicts with the path");
    assertRefused(fields + ", sidecars: [{name: s, image: app}]", "conflicts with the path");
    assertThat(parseFields(fields).getTask().getVolumes(0).getPath()).isEqualTo(path);
    assertThat(parseFields(volumes + ", image: app").getTask().getVolumesCount()).isOne();
  }

  private static void assertRefused(String fields, String expectedMessage) {
    assertThatExceptionOfType(InvalidFieldException.class)
        .isThrownBy(() -> parseFields(fields))
        .withMessageContaining(expectedMessage);
  }

  private static JobSpec parseFields(String fields) {
    byte[] text = ("{name: job, command: [run], " + fields + "}").getBytes(UTF_8);
    JobFileEntry entry = JobFileReader.parseJobs(text, "job").getFirst();
    return JobSpecParser.parseJob(entry.name(), entry.definition());
  }
}
