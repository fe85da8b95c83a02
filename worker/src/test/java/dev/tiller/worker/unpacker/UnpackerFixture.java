package dev.tiller.worker.unpacker;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs the unpacker in this process, for a task in {@code root} with the volume "data". */
record UnpackerFixture(Path root) {
  static final String RECORDS = "data/.tiller-artifacts/job";

  UnpackerFixture {
    var _ = root.resolve("data").toFile().mkdirs();
  }

  /** Returns a tar archive of the files that {@code script} writes. */
  Artifact createTar(String script) throws IOException {
    return createArtifact("tar", script + "; tar cf ../result --sort=name .");
  }

  /** {@code script} runs in an empty directory, and writes the download to "../result". */
  Artifact createArtifact(String kind, String script) throws IOException {
    Path directory = Files.createTempDirectory(root, "archive");
    runScript("cd %s; mkdir root; cd root; %s".formatted(directory.getFileName(), script));
    Path file = directory.resolve("result");
    String sha256 = MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
    return new Artifact("0." + sha256, kind, file, Path.of("data"));
  }

  List<String> unpackArtifacts(Artifact... artifacts) throws IOException {
    return unpackWithOptions(List.of("--slot-volume", "0", "data"), artifacts);
  }

  List<String> unpackWithOptions(List<String> options, Artifact... artifacts) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("job", "key"));
    arguments.addAll(options);
    for (Artifact artifact : artifacts) {
      Collections.addAll(arguments, "--artifact", artifact.id(), artifact.kind());
      Collections.addAll(arguments, artifact.file().toString(), artifact.target().toString());
    }
    return new ArtifactUnpacker(root, arguments).unpackAll();
  }

  /** Returns "PATH:LINE" for each line of the volume's regular files, separated by spaces. */
  String readVolume() throws IOException {
    return runScript(
        "cd data; find . -path ./.tiller-artifacts -prune -o -type f -printf '%P\\0'"
            + " | LC_ALL=C sort -z | xargs -0r grep -aH . | paste -sd ' '");
  }

  String runScript(String script) throws IOException {
    return Programs.runProgram(List.of("sh", "-ec", "cd \"$0\"; " + script, root.toString()));
  }
}
