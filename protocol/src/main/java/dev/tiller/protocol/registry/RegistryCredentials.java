package dev.tiller.protocol.registry;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tiller.core.model.Namespaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The credentials with which skopeo acts for a job: those of the machine, the job's own, or none.
 *
 * @param authFile the content of the job's own auth file, or empty
 */
public record RegistryCredentials(boolean usesMachineCredentials, String authFile) {
  /** The variable that lists the namespaces to which a server or worker offers its credentials. */
  public static final String NAMESPACES_VARIABLE = "TILLER_REGISTRY_NAMESPACES";

  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  /**
   * Returns the credentials for a job of {@code namespace}.
   *
   * @param offeredNamespaces the value of {@link #NAMESPACES_VARIABLE}; empty is the default
   *     namespace
   * @param authFile from the job's {@code registry_secret}, or empty
   */
  public static RegistryCredentials select(
      String offeredNamespaces, String namespace, String authFile) {
    List<String> names =
        Splitter.onPattern("[,\\s]")
            .splitToList(offeredNamespaces.isBlank() ? Namespaces.DEFAULT : offeredNamespaces);
    boolean isOffered = names.contains(namespace) || names.contains(Namespaces.ALL);
    return new RegistryCredentials(isOffered && authFile.isEmpty(), authFile);
  }

  /**
   * Starts the skopeo command of {@code builder}, which can then find no other credentials.
   *
   * @param anonymousOption the subcommand's option for access without credentials
   */
  public Process startSkopeo(ProcessBuilder builder, String anonymousOption) throws IOException {
    Map<String, String> environment = builder.environment();
    if (usesMachineCredentials) {
      // skopeo would otherwise read /run/containers, which only the machine's root may.
      environment.putIfAbsent("XDG_RUNTIME_DIR", "/");
      return builder.start();
    }
    if (authFile.isEmpty()) {
      builder.command().add(anonymousOption);
    }
    Path directory = Files.createTempDirectory(MEMORY_DIRECTORY, "tiller-registry-");
    try {
      isolateEnvironment(environment, directory);
      Process process = builder.start();
      var _ = process.onExit().thenRun(() -> deleteDirectory(directory));
      return process;
    } catch (IOException e) {
      deleteDirectory(directory);
      throw e;
    }
  }

  /**
   * skopeo falls back from its auth file to those of the user and to credential helpers, for a
   * mirror even with the option for anonymous access. So all of them resolve to {@code directory}.
   */
  private void isolateEnvironment(Map<String, String> environment, Path directory)
      throws IOException {
    // The user's mirrors, certificate authorities and policy still apply.
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    Files.createSymbolicLink(directory.resolve(".config"), Path.of(home, ".config"));
    for (String name :
        List.of("HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR", "DOCKER_CONFIG", "PATH")) {
      environment.put(name, directory.toString());
    }
    Path file =
        Files.writeString(directory.resolve("auth.json"), authFile.isEmpty() ? "{}" : authFile);
    environment.put("REGISTRY_AUTH_FILE", file.toString());
  }

  private static void deleteDirectory(Path directory) {
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns what to append to a registry's refusal, which may be for a lack of credentials. */
  public String describeRemedy() {
    return usesMachineCredentials || !authFile.isEmpty()
        ? ""
        : "; if the image is private, set registry_secret, or add the job's namespace to "
            + NAMESPACES_VARIABLE;
  }

  @Override
  public String toString() {
    return usesMachineCredentials
        ? "machine"
        : authFile.isEmpty() ? "anonymous" : "registry_secret";
  }
}
