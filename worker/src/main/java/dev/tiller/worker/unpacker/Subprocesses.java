package dev.tiller.worker.unpacker;

import java.io.IOException;
import java.io.InterruptedIOException;

/** Runs programs, whose error messages go to the task's standard error. */
final class Subprocesses {
  private Subprocesses() {}

  static ProcessBuilder createBuilder(String... command) {
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  static void runCommand(String... command) throws IOException {
    checkExitCode(createBuilder(command).start(), command[0]);
  }

  static void checkExitCode(Process process, String programName) throws IOException {
    int exitCode = waitForExit(process);
    if (exitCode != 0) {
      throw new IOException("%s exited with code %s".formatted(programName, exitCode));
    }
  }

  static int waitForExit(Process process) throws IOException {
    try {
      return process.waitFor();
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while waiting for pid=" + process.pid());
    }
  }
}
