package dev.tiller.worker.supervisor.sandbox;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The signs of a container's start that runc gives.
 *
 * @param pidFile appears when the container exists, which is before the exec of its program
 * @param programName the last component of the program's path
 */
public record ContainerStart(Path pidFile, String programName) {
  /** NAME_MAX. The program of a longer name is not found, and the rest need not be retained. */
  private static final int MAX_NAME_LENGTH = 255;

  static ContainerStart forProgram(Path pidFile, String programPath) {
    String name = programPath.substring(programPath.lastIndexOf('/') + 1);
    return new ContainerStart(pidFile, name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)));
  }

  public boolean isContainerCreated() {
    return Files.exists(pidFile);
  }

  /**
   * Returns whether {@code stderr} is nothing but runc's report that the kernel refused the exec.
   */
  public boolean isExecError(String stderr) {
    return stderr.matches("exec (.*/)?%s: [a-z/ ]+\n".formatted(Pattern.quote(programName)));
  }
}
