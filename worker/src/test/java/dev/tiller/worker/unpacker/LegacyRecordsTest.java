package dev.tiller.worker.unpacker;

import static dev.tiller.worker.unpacker.UnpackerFixture.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Volumes that releases 0.2.0 and 0.3.0 have unpacked. */
final class LegacyRecordsTest {
  private final UnpackerFixture fixture;
  private final Artifact first;
  private final Artifact second;

  LegacyRecordsTest(@TempDir Path root) throws IOException {
    fixture = new UnpackerFixture(root);
    first = fixture.createTar("echo 1 | tee app old >rows; touch -d @1000000000 *");
    second = fixture.createTar("echo 2 | tee app >rows");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void volumeOfRelease030IsUpdated(boolean restartsFirst) throws IOException {
    unpackAsRelease030();
    if (restartsFirst) {
      fixture.unpackArtifacts(first);
      assertThat(fixture.readVolume()).isEqualTo("app:1 old:1 rows:mine");
    }

    fixture.unpackArtifacts(second);

    assertUpdateHasReplacedRows("app:2 rows:2");
    assertThat(fixture.runScript("cd data/.tiller-artifacts; find * -type f | sort"))
        .isEqualTo("job/.manifest\njob/complete.list\nreplaced/rows");
  }

  /** N905: the volume may have no space for a second copy. */
  @Test
  void unchangedArtifactOfRelease030IsNotStaged() throws IOException {
    unpackAsRelease030();
    var volume = new Volume(fixture.root().resolve("data"), "job", /* isShared= */ false);
    var artifact = new Artifact(first.id(), "tar", first.file(), fixture.root().resolve("data"));
    new LegacyRecords(volume, List.of(artifact), List.of()).importRecords();

    new MemberRouter(List.of(volume), new DirectoryWriter()).unpackArtifact(artifact);

    assertThat(volume.getStagedFiles()).hasSize(3);
    assertThat(fixture.root().resolve(RECORDS + "/.staging")).doesNotExist();
  }

  @Test
  void fileThatOnlyItsModificationTimeShowsAsUnchangedGetsABackup() throws IOException {
    unpackAsRelease030();
    fixture.runScript("echo older >data/old; touch -d @1 data/old; chmod -R g+w data");

    fixture.unpackArtifacts(second);

    assertUpdateHasReplacedRows("app:2 rows:2");
    assertThat(fixture.runScript("cat data/.tiller-artifacts/unverified/old")).isEqualTo("older");
  }

  @Test
  void artifactThatRelease030HasRetiredKeepsItsOtherFiles() throws IOException {
    unpackAsRelease030();
    fixture.runScript("touch %s/%s.retired".formatted(RECORDS, first.id()));

    fixture.unpackArtifacts(second);

    assertThat(fixture.readVolume()).isEqualTo("app:2 old:1 rows:mine");
  }

  @Test
  void unfinishedRunOfRelease030IsUndone() throws IOException {
    unpackAsRelease030();
    fixture.runScript(
        """
        cd data; mkdir .tiller-artifacts/replaced; mv rows .tiller-artifacts/replaced; rm old
        printf partial | tee app >rows; cd ../%s; echo ./rows >displaced.list
        printf './app\\n./rows\\n' | tee %2$s.files >%2$s.pending
        """
            .formatted(RECORDS, second.id()));

    fixture.unpackArtifacts(first);

    assertThat(fixture.readVolume()).isEqualTo("app:1 old:1 rows:mine");
  }

  @Test
  void volumeOfRelease020IsRecognizedWithoutItsDownload() throws IOException {
    fixture.runScript("tar xf %s -C data; echo mine >data/rows".formatted(first.file()));

    fixture.unpackArtifacts(first);
    fixture.unpackArtifacts(second);

    assertUpdateHasReplacedRows("app:2 rows:2");
  }

  @Test
  @ExpectedToFail("N860: without a download or an unchanged file, the artifact counts as added")
  void volumeOfRelease020WhoseFilesHaveAllChangedStarts() throws IOException {
    fixture.runScript("cd data; tar xf %s; echo mine | tee app old >rows".formatted(first.file()));

    fixture.unpackArtifacts(first);

    assertThat(fixture.readVolume()).isEqualTo("app:mine old:mine rows:mine");
  }

  private void assertUpdateHasReplacedRows(String expectedFiles) throws IOException {
    assertThat(fixture.readVolume()).isEqualTo(expectedFiles);
    assertThat(fixture.root().resolve("data/.tiller-artifacts/replaced/rows")).hasContent("mine");
  }

  /** The task then changes "rows". The kernel's file times advance in steps of up to 10 ms. */
  private void unpackAsRelease030() throws IOException {
    fixture.runScript(
        """
        mkdir -p %1$s; touch %1$s/%2$s.changed; sleep .02; tar xf %3$s -C data
        printf './app\\n./old\\n./rows\\n' >%1$s/%2$s; sleep .02; echo mine >data/rows
        """
            .formatted(RECORDS, first.id(), first.file()));
  }
}
