package dev.tiller.worker.supervisor.artifacts;

import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.wire.ExecSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares the programs that download and unpack, with the agent's proxies and credentials. */
record DownloadPrograms(ExecSettings settings) {
  ProcessBuilder createBuilder(List<String> command, Path directory) throws IOException {
    var builder = new ProcessBuilder(new ArrayList<>(command)).directory(directory.toFile());
    builder.command().set(0, Programs.requireProgram(settings, command.getFirst()));
    settings
        .getDownloadEnvList()
        .forEach(variable -> builder.environment().put(variable.getName(), variable.getValue()));
    return builder.redirectInput(new File("/dev/null")).redirectErrorStream(true);
  }
}
