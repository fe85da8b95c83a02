package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds, updates, removes and reverts artifacts while tasks write and delete files. A task's file
 * must stay unless a change of the artifacts replaces it, and no content of a replaced one may be
 * lost. Each other file of a started task's artifacts must have their content.
 */
final class RandomHistoriesTest {
  private record Release(Artifact artifact, Map<String, String> contentsByName) {}

  private static final List<String> NAMES = List.of("a", "b", "c", "lib/a", "lib/b", "lib/x/a");

  /** Its rename fails, which leaves the same state as a crash. */
  private static final String OVERLONG_NAME = "l".repeat(300);

  private static final int STEP_COUNT = 12;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("tiller.historyCount", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tasksKeepTheirFilesAndGetTheCurrentOnes(int seed, @TempDir Path root) throws IOException {
    var random = new Random(seed);
    var fixture = new UnpackerFixture(root);
    List<Release> releases = new ArrayList<>();
    Map<String, String> taskFiles = new HashMap<>();
    Set<String> backupContents = new HashSet<>();
    List<Release> previous = List.of();
    boolean isInterrupted = false;
    for (int step = 0; step < STEP_COUNT; step++) {
      releases.add(createRelease(root, step, random));
      List<Release> current =
          random.ints(random.nextInt(3), 0, releases.size()).mapToObj(releases::get).toList();
      Map<String, String> expectedFiles = new HashMap<>();
      String before = fixture.readVolume();
      try {
        List<String> notices =
            fixture.unpackArtifacts(
                current.stream().map(Release::artifact).toArray(Artifact[]::new));
        current.reversed().forEach(release -> expectedFiles.putAll(release.contentsByName()));
        for (String name : List.copyOf(taskFiles.keySet())) {
          Path backup = root.resolve("data/.tiller-artifacts/replaced/" + name);
          if (notices.stream().anyMatch(notice -> notice.endsWith("backup is " + backup))) {
            assertThat(current).isNotEqualTo(previous);
            assertThat(backup).hasContent(taskFiles.get(name));
            backupContents.add(taskFiles.remove(name));
          }
        }
        previous = current;
      } catch (IOException e) {
        if (current.stream()
            .noneMatch(release -> release.contentsByName().containsKey(OVERLONG_NAME))) {
          assertThat(taskFiles.keySet())
              .anyMatch(name -> e.toString().contains(name + " that differs"));
          if (!isInterrupted) {
            assertThat(fixture.readVolume()).isEqualTo(before);
          }
        } else if (!taskFiles.isEmpty()) {
          // No task runs before the next start, which restores the replaced files.
          isInterrupted = true;
          continue;
        }
      }
      isInterrupted = false;
      assertThat(fixture.runScript("grep -rh ^task- data || :").lines())
          .containsAll(backupContents);
      expectedFiles.putAll(taskFiles);
      expectedFiles.forEach(
          (name, content) -> assertThat(root.resolve("data/" + name)).hasContent(content));

      String name = NAMES.get(random.nextInt(NAMES.size()));
      Path file = root.resolve("data/" + name);
      if (random.nextInt(3) == 0) {
        Files.createDirectories(FileOperations.getParent(file));
        taskFiles.put(name, "task-" + step);
        Files.writeString(file, "task-" + step);
      } else {
        Files.deleteIfExists(file);
        taskFiles.remove(name);
      }
    }
  }

  private static Release createRelease(Path root, int index, Random random) throws IOException {
    Map<String, String> contentsByName = new TreeMap<>();
    for (String name : NAMES) {
      if (random.nextBoolean()) {
        contentsByName.put(name, "content-" + random.nextInt(3));
      }
    }
    if (random.nextInt(5) == 0) {
      contentsByName.put(OVERLONG_NAME, "");
    }
    Path file = root.resolve(index + ".tar");
    try (var tar = new TarArchiveOutputStream(Files.newOutputStream(file))) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_GNU);
      for (Map.Entry<String, String> member : contentsByName.entrySet()) {
        var entry = new TarArchiveEntry(member.getKey());
        entry.setSize(member.getValue().length());
        entry.setModTime(0);
        tar.putArchiveEntry(entry);
        tar.write(member.getValue().getBytes(UTF_8));
        tar.closeArchiveEntry();
      }
    }
    String id = "%s.%s".formatted(random.nextInt(2), index);
    return new Release(new Artifact(id, "tar", file, Path.of("data")), contentsByName);
  }
}
