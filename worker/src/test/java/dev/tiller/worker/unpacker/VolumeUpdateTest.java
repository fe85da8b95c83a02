package dev.tiller.worker.unpacker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Updates of a volume. TaskFeaturesTest has more, in real sandboxes. */
final class VolumeUpdateTest {
  private final UnpackerFixture fixture;

  VolumeUpdateTest(@TempDir Path root) {
    fixture = new UnpackerFixture(root);
  }

  /** A name that is too long ends the update between two renames, as a crash does. */
  @ParameterizedTest
  @CsvSource({
    "1, a:1 only-1:1 rows:mine z:1",
    "3, a:3 only-3:3 rows:3 z:3",
    "0, a:2 b:2 rows:mine z:1"
  })
  void anyVersionCanFollowAnInterruptedUpdate(int nextRelease, String expectedFiles)
      throws IOException {
    String script = "echo %1$s | tee a only-%1$s rows >z";
    Artifact first = fixture.createTar(script.formatted(1));
    fixture.unpackArtifacts(first);
    fixture.runScript("echo mine >data/rows");
    Artifact interrupted =
        fixture.createArtifact(
            "tar",
            "echo 2 | tee a b long rows >z; tar cf ../result --transform s/long/%s/ *"
                .formatted("n".repeat(300)));
    assertThatIOException().isThrownBy(() -> fixture.unpackArtifacts(interrupted));
    assertThat(fixture.readVolume()).isEqualTo("a:2 b:2 rows:mine z:1");

    switch (nextRelease) {
      case 0 -> fixture.unpackArtifacts();
      case 1 -> fixture.unpackArtifacts(first);
      default -> fixture.unpackArtifacts(fixture.createTar(script.formatted(nextRelease)));
    }

    assertThat(fixture.readVolume()).isEqualTo(expectedFiles);
  }

  /** Another worker has unpacked version 2 into the shared volume. */
  @Test
  void updateIgnoresPreviousArtifactsThatContradictTheManifest() throws IOException {
    Artifact stale = fixture.createTar("echo 1 >only-1");
    fixture.unpackArtifacts(stale);
    fixture.unpackArtifacts(fixture.createTar("echo 2 >only-2"));
    fixture.runScript("echo mine >data/rows");

    fixture.unpackWithOptions(
        List.of("--slot-volume", "0", "data", "--previous-artifact", stale.id()),
        fixture.createTar("echo 3 | tee only-3 >rows"));

    assertThat(fixture.readVolume()).isEqualTo("only-3:3 rows:mine");
  }

  @Test
  void onlyTheContentDecidesWhetherATaskHasChangedAFile() throws IOException {
    fixture.unpackArtifacts(fixture.createTar("echo 1 | tee edited copied >touched"));
    fixture.runScript(
        "cd data; cp -p edited time; echo 9 >edited; touch -r time edited; mv time copied;"
            + " touch touched; chmod 600 touched");

    assertThat(fixture.unpackArtifacts(fixture.createTar("echo 2 | tee edited copied >touched")))
        .singleElement()
        .asString()
        .endsWith("data/.tiller-artifacts/replaced/edited");
    assertThat(fixture.readVolume()).isEqualTo("copied:2 edited:2 touched:2");
    assertThat(readBackups()).isEqualTo("replaced/edited:9");
  }

  /** The update fails after it has replaced "conf". */
  @ParameterizedTest
  @CsvSource({"0, conf:mine, ''", "1, conf:mine, ''", "3, conf:3, replaced/conf:mine"})
  void failedUpdateReturnsTheTasksFile(
      int nextRelease, String expectedFiles, String expectedBackups) throws IOException {
    Artifact first = fixture.createTar("echo 1 >conf");
    fixture.unpackArtifacts(first);
    fixture.runScript("echo mine >data/conf");
    Artifact interrupted =
        fixture.createArtifact(
            "tar",
            "echo 2 | tee conf >long; tar cf ../result --transform s/long/%s/ *"
                .formatted("n".repeat(300)));
    assertThatIOException().isThrownBy(() -> fixture.unpackArtifacts(interrupted));
    assertThat(fixture.readVolume()).isEqualTo("conf:2");

    switch (nextRelease) {
      case 0 -> fixture.unpackArtifacts();
      case 1 -> fixture.unpackArtifacts(first);
      default -> fixture.unpackArtifacts(fixture.createTar("echo 3 >conf"));
    }

    assertThat(fixture.readVolume()).isEqualTo(expectedFiles);
    assertThat(readBackups()).isEqualTo(expectedBackups);
  }

  @Test
  void laterUpdateKeepsEachBackupWithAnotherContent() throws IOException {
    fixture.unpackArtifacts(fixture.createTar("echo 0 >conf"));
    int release = 1;
    for (String content : List.of("first", "second", "second")) {
      fixture.runScript("echo %s >data/conf".formatted(content));
      fixture.unpackArtifacts(fixture.createTar("echo %s >conf".formatted(release++)));
    }
    assertThat(readBackups()).isEqualTo("replaced-1/conf:first replaced/conf:second");

    fixture.unpackArtifacts(fixture.createTar("mkdir conf; echo 4 >conf/a"));
    fixture.runScript("echo third >data/conf/a");
    fixture.unpackArtifacts(fixture.createTar("mkdir conf; echo 5 >conf/a"));

    assertThat(fixture.readVolume()).isEqualTo("conf/a:5");
    assertThat(readBackups())
        .isEqualTo("replaced-1/conf:first replaced-2/conf:second replaced/conf/a:third");
  }

  @Test
  void changedPathReplacesAChangedFileThatBothArtifactsContain() throws IOException {
    Artifact first = fixture.createTar("mkdir app; echo 1 >app/conf");
    fixture.unpackArtifacts(first);
    fixture.runScript("echo mine >data/app/conf");
    Path secondFile = fixture.createTar("echo 2 >conf").file();

    fixture.unpackArtifacts(new Artifact("1.2", "tar", secondFile, Path.of("data/app")));

    assertThat(fixture.readVolume()).isEqualTo("app/conf:2");
    assertThat(readBackups()).isEqualTo("replaced/app/conf:mine");
  }

  @Test
  void removalOfAnArtifactLeavesAChangedFileThatAnUnchangedOneContainsToo() throws IOException {
    Artifact base = fixture.createTar("echo 1 | tee app >conf");
    fixture.unpackArtifacts(fixture.createTar("echo 2 >conf"), base);
    fixture.runScript("echo mine >data/conf");

    fixture.unpackArtifacts(base);

    assertThat(fixture.readVolume()).isEqualTo("app:1 conf:mine");
  }

  private String readBackups() throws IOException {
    return fixture.runScript(
        "cd data/.tiller-artifacts; grep -r --exclude-dir=job . | LC_ALL=C sort | paste -sd ' '");
  }

  @Test
  void updateKeepsAndReportsATasksFileThatItNewlyContains() throws IOException {
    fixture.unpackArtifacts(fixture.createTar("echo 1 >app"));
    fixture.runScript("echo mine >data/rows");
    Artifact second = fixture.createTar("echo 2 | tee app >rows");

    assertThat(fixture.unpackArtifacts(second))
        .singleElement()
        .asString()
        .contains("data/rows, so it does not get");
    assertThat(fixture.readVolume()).isEqualTo("app:2 rows:mine");

    fixture.runScript("rm data/rows");
    fixture.unpackArtifacts(second);
    assertThat(fixture.readVolume()).isEqualTo("app:2 rows:2");
  }

  @Test
  void addedArtifactAdoptsAnIdenticalFile() throws IOException {
    fixture.runScript("echo 1 >data/app");
    fixture.unpackArtifacts(fixture.createTar("echo 1 >app"));

    fixture.unpackArtifacts(fixture.createTar("echo 2 >app"));

    assertThat(fixture.readVolume()).isEqualTo("app:2");
  }

  @ParameterizedTest
  @CsvSource({
    "echo mine >conf, mkdir conf; echo 1 >conf/a",
    "mkdir conf; echo mine >conf/a, echo 1 >conf",
    "echo 1 >same; touch -d @1 same; echo mine >conf, echo 1 | tee conf >same"
  })
  void addedArtifactIsRefusedForATasksFileOfAnyType(String taskScript, String archiveScript)
      throws IOException {
    fixture.runScript("cd data; " + taskScript);
    String files = fixture.readVolume();
    Artifact artifact = fixture.createTar(archiveScript);

    assertThatIOException()
        .isThrownBy(() -> fixture.unpackArtifacts(artifact))
        .withMessageContaining("data/conf that differs");
    assertThat(fixture.readVolume()).isEqualTo(files);
  }

  /** N904: GNU tar, and so release 0.3.0, wrote the slash that Java omits. */
  @Test
  void linkWithATrailingSlashEqualsItsMember() throws IOException {
    Artifact first = fixture.createTar("mkdir r1; ln -s r1/ current");
    fixture.runScript("cd data; mkdir r1; ln -s r1/ current");

    assertThat(fixture.unpackArtifacts(first)).isEmpty();
    fixture.unpackArtifacts(fixture.createTar("touch app"));

    assertThat(fixture.runScript("ls data")).doesNotContain("current");
  }

  @Test
  void linkAndDirectoryReplaceEachOther() throws IOException {
    Artifact withLink = fixture.createTar("mkdir lib64; echo 1 >lib64/a; ln -s lib64 lib");
    Artifact withDirectory = fixture.createTar("mkdir lib lib64; echo 2 >lib/a; echo 1 >lib64/a");

    for (int round = 0; round < 2; round++) {
      fixture.unpackArtifacts(withLink);
      assertThat(fixture.readVolume()).isEqualTo("lib64/a:1");
      fixture.unpackArtifacts(withDirectory);
      assertThat(fixture.readVolume()).isEqualTo("lib/a:2 lib64/a:1");
    }
  }

  @Test
  void artifactFollowsTheNewLinkOfAnEarlierOne() throws IOException {
    Artifact archive = fixture.createTar("echo p >plugin");
    var plugin = new Artifact("1.1", "tar", archive.file(), Path.of("data/current"));
    String script = "mkdir r%1$s; echo %1$s >r%1$s/app; ln -s r%1$s current";
    fixture.unpackArtifacts(fixture.createTar(script.formatted(1)), plugin);

    fixture.unpackArtifacts(fixture.createTar(script.formatted(2)), plugin);

    assertThat(fixture.runScript("cat data/current/app data/current/plugin")).isEqualTo("2\np");
  }

  @Test
  void updateDeletesTheDirectoriesThatItEmpties() throws IOException {
    fixture.unpackArtifacts(
        fixture.createTar("mkdir -p old/a used kept; touch old/a/b used/a kept/a"));
    fixture.runScript("touch data/used/mine");

    fixture.unpackArtifacts(fixture.createTar("mkdir kept; touch app"));

    assertThat(fixture.runScript("cd data; echo * */*")).isEqualTo("app kept used used/mine");
  }

  @Test
  void archiveCannotReplaceTheManifest() throws IOException {
    fixture.unpackArtifacts(
        fixture.createTar(
            "mkdir -p .tiller-artifacts/job; echo 1 | tee app >.tiller-artifacts/job/.manifest"));

    fixture.unpackArtifacts(fixture.createTar("echo 2 >app"));

    assertThat(fixture.readVolume()).isEqualTo("app:2");
  }

  @Test
  void damagedManifestFailsTheStartAndChangesNothing() throws IOException {
    fixture.unpackArtifacts(fixture.createTar("echo 1 >app"));
    fixture.runScript("truncate -s -1 " + UnpackerFixture.RECORDS + "/.manifest");
    Artifact second = fixture.createTar("echo 2 >app");

    assertThatIOException()
        .isThrownBy(() -> fixture.unpackArtifacts(second))
        .withMessageContaining(".manifest is damaged");
    assertThat(fixture.readVolume()).isEqualTo("app:1");
  }
}
