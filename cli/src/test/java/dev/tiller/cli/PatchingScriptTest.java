package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The script of docs/patching.md, with programs that only report success or failure. */
class PatchingScriptTest {
  @TempDir Path directory;

  /** N1978. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "list", "drain"})
  void scriptPatchesNothingAndFailsIfACommandFails(String failingCommand) throws Exception {
    String page = Files.readString(Path.of("../docs/patching.md"));
    String script = Splitter.onPattern("```(sh)?\n").splitToList(page).get(1);
    writeProgram("tiller", "[ \"$2\" != %s ] && echo value".formatted(failingCommand));
    writeProgram("jq", "cat");
    writeProgram("patch-and-reboot", "touch patched");
    var builder = new ProcessBuilder("bash", "-c", script).directory(directory.toFile());
    builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));

    int exitCode = builder.start().waitFor();

    boolean expectsSuccess = failingCommand.equals("none");
    assertThat(exitCode == 0).isEqualTo(expectsSuccess);
    assertThat(Files.exists(directory.resolve("patched"))).isEqualTo(expectsSuccess);
  }

  private void writeProgram(String name, String command) throws IOException {
    Path file = Files.writeString(directory.resolve(name), "#!/bin/sh\n" + command + "\n");
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }
}
