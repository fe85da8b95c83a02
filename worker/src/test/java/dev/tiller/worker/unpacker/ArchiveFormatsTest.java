package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the unpacker with GNU tar, and gives it invalid archives. */
final class ArchiveFormatsTest {
  private static final String LIST_FILES =
      "find . -mindepth 1 -path ./.tiller-artifacts -prune -o \\( -type f -printf '%P %m %n %s %Ts '"
          + " -exec sh -c 'md5sum <\"$0\"' {} \\; \\) -o -printf '%P %y %m %l\\n' | LC_ALL=C sort | cat -v";

  private final UnpackerFixture fixture;

  ArchiveFormatsTest(@TempDir Path root) {
    fixture = new UnpackerFixture(root);
  }

  @ParameterizedTest
  @CsvSource({"gnu, true", "gnu, false", "posix, true", "posix, false"})
  void tarGivesTheSameFilesAsGnuTar(String format, boolean usesVolume) throws IOException {
    Artifact artifact =
        fixture.createArtifact(
            "tar",
            """
            umask 022; export LC_ALL=C.UTF-8; long=$(printf 'lång%%.0s' $(seq 40))
            mkdir -p "$long/$long" empty locked; echo 1 | tee "$long/$long/東京" Zürich locked/a >'a\tb\nc'
            echo 2 >run; chmod 755 run; ln run hard; ln -s "$long/$long/東京" soft; ln -s /absent absolute
            mkfifo fifo; truncate -s 5M sparse; echo 3 >>sparse; truncate -s 9M sparse
            [ %1$s = posix ] || echo 4 >"$(printf 'Z\\374rich')"
            touch -d @1000000000 run; chmod 700 locked
            tar cSf ../result --format=%1$s .; mkdir ../../expected; tar xf ../result -C ../../expected
            """
                .formatted(format));

    fixture.unpackWithOptions(
        usesVolume ? List.of("--slot-volume", "0", "data") : List.of(), artifact);

    assertThat(fixture.runScript("cd data; " + LIST_FILES))
        .isEqualTo(fixture.runScript("cd expected; " + LIST_FILES));
    assertThat(Long.parseLong(fixture.runScript("stat -c %b data/sparse"))).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "bzip2", "xz", "xz --format=lzma", "zstd"})
  void compressionIsRecognizedByItsContent(String compressor) throws IOException {
    fixture.unpackArtifacts(
        fixture.createArtifact(
            "tar", "echo 1 >app; tar c app | %s >../result".formatted(compressor)));

    assertThat(fixture.readVolume()).isEqualTo("app:1");
  }

  @Test
  void fileWhoseNameIsNotUtf8IsUpdated() throws IOException {
    for (String release : List.of("1", "2")) {
      fixture.unpackArtifacts(
          fixture.createTar(
              "mkdir $(printf 'd\\377'); cd d*; echo %1$s | tee $(printf 'a\\374') >only-%1$s; cd .."
                  .formatted(release)));
    }

    assertThat(fixture.runScript("cd data; grep -ra . d* | sort | cat -v"))
        .isEqualTo("dM-^?/aM-|:2\ndM-^?/only-2:2");
  }

  /** N901: "git archive", for example, puts only overlong names in a PAX header. */
  @Test
  void nameBesideAPaxHeaderKeepsItsEncoding() throws IOException {
    String longName = "lång".repeat(30);
    Path file = fixture.root().resolve("app.tar");
    try (var tar = new TarArchiveOutputStream(Files.newOutputStream(file), UTF_8.name())) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      for (List<String> names : List.of(List.of("Zürich", longName), List.of(longName, "東京"))) {
        var entry = new TarArchiveEntry(names.getFirst(), TarConstants.LF_SYMLINK);
        entry.setLinkName(names.getLast());
        tar.putArchiveEntry(entry);
        tar.closeArchiveEntry();
      }
    }

    fixture.unpackArtifacts(new Artifact("0.1", "tar", file, Path.of("data")));

    assertThat(fixture.runScript("cd data; echo Z* $(readlink Z*) l* $(readlink l*)"))
        .isEqualTo("Zürich %1$s %1$s 東京".formatted(longName));
  }

  /** N903: such an archive has a listing as the content of each directory. */
  @ParameterizedTest
  @ValueSource(strings = {"gnu", "posix"})
  void incrementalArchiveIsUnpacked(String format) throws IOException {
    fixture.unpackArtifacts(
        fixture.createArtifact(
            "tar",
            "mkdir lib; echo 1 | tee app >lib/a; tar cf ../result -g ../snapshot --format=%s ."
                .formatted(format)));

    assertThat(fixture.readVolume()).isEqualTo("app:1 lib/a:1");
  }

  @Test
  void zipKeepsModesAndLinks() throws IOException {
    Path file = fixture.root().resolve("app.zip");
    try (var zip = new ZipArchiveOutputStream(file)) {
      addZipEntry(zip, "bin/run", 0104755);
      addZipEntry(zip, "link", 0120777);
    }

    fixture.unpackArtifacts(new Artifact("0.1", "zip", file, Path.of("data")));

    assertThat(fixture.runScript("cd data; stat -c %a bin/run; readlink link"))
        .isEqualTo("755\nbin/run");
  }

  private static void addZipEntry(ZipArchiveOutputStream zip, String name, int mode)
      throws IOException {
    var entry = new ZipArchiveEntry(name);
    entry.setUnixMode(mode);
    zip.putArchiveEntry(entry);
    zip.write(FileNames.encodePath(Path.of("bin/run")));
    zip.closeArchiveEntry();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "tar # : >../result # not a tar archive",
        "tar # echo '<html>' >../result # not a tar archive",
        "tar # touch a b; tar c a b | head -c 700 >../result # truncated",
        "tar # touch a b; tar c a b | tr b c >../result # wrong checksum",
        "tar # touch a; tar cz a | head -c -4 >../result # gzip exited with code 1",
        "tar # touch a; tar cPf ../result --transform s,a,../a, a # contains \"..\"",
        "tar # ln -s .. l; touch a; tar cf ../result --transform s,^a,l/a, l a # leads out",
        "tar # ln -s l l; touch a; tar cf ../result --transform s,^a,l/a, l a # too many levels",
        "tar # tar cf ../result -C /dev null # is a device",
        "zip # echo '<html>' >../result # cannot unpack"
      })
  void invalidArchiveIsRefusedAndLeavesNothing(String kind, String script, String message)
      throws IOException {
    Artifact artifact = fixture.createArtifact(kind, script);

    assertThatIOException()
        .isThrownBy(() -> fixture.unpackArtifacts(artifact))
        .withMessageContainingAll(artifact.getSha256(), message);
    assertThat(fixture.runScript("find data ! -type d")).isEmpty();
    assertThat(Files.exists(fixture.root().resolve("a"))).isFalse();
  }
}
