package dev.tiller.cli;

import com.google.common.io.MoreFiles;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.client.ClientPreloader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The training run of the CLI's ahead-of-time cache. It runs typical commands, and connects only to
 * loopback sockets of its own.
 */
final class StartupTraining {
  private static final String JOB_FILE =
      """
      name: training
      command: [sleep, "1"]
      resources: {cpu: 100m}
      """;

  /** A sample in the format of `cluster init`. Only this run reads it, and its key was deleted. */
  private static final String CA_CERTIFICATE =
      """
      -----BEGIN CERTIFICATE-----
      MIIBjzCCATWgAwIBAgIQXofqMDpr05aDCmrANdrfKTAKBggqhkjOPQQDAjAlMSMw
      IQYDVQQDExpUaWxsZXIgQ0EgYjg4Mzk3YzA2NTFiMGUyODAgFw0yNzAxMDcwNjE3
      NDFaGA8yMDU2MTIzMTA2MTc0MVowJTEjMCEGA1UEAxMaVGlsbGVyIENBIGI4ODM5
      N2MwNjUxYjBlMjgwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAAS8UbJj+tihmE4X
      q4ethuMM6yTlRuFaE0S0A+rzBjiFNHEoyvykCip+OrNuqL/tJuVG11pXeZO/ur4I
      St8f+G9wo0UwQzASBgNVHRMBAf8ECDAGAQH/AgEAMA4GA1UdDwEB/wQEAwICBDAd
      BgNVHQ4EFgQUNEOsnNY8aCk86QqelE5AkgjBO6swCgYIKoZIzj0EAwIDSAAwRQIh
      AMhncPILhJa+Mrrczcgyr2K42W5TC5XgacCHLkxMpALtAiAE68vQDs2HwQf8KLVp
      godc0Rzld69RkmQXeVNoetTNsQ==
      -----END CERTIFICATE-----
      """;

  private static final List<String> COMMANDS =
      List.of(
          "job run --detach JOB_FILE",
          "job plan JOB_FILE",
          "apply --detach --release training DIRECTORY",
          "release list",
          "release status training",
          "job scale --detach training 1",
          "job delete training",
          "job list",
          "job list --json",
          "job status training",
          "job status --json training",
          "job history training",
          "task list",
          "task status 1",
          "worker list",
          "worker status training",
          "events",
          "cluster status");

  private StartupTraining() {}

  public static void main(String[] unused) throws IOException {
    System.err.println("Failed commands: " + runCommands());
  }

  /** Returns the commands that failed, whose later steps the cache does not cover. */
  static List<String> runCommands() throws IOException {
    Path directory = Files.createTempDirectory("tiller-training");
    try (var server = new StubApiServer();
        var silentListener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Files.writeString(directory.resolve("job.yaml"), JOB_FILE);
      Files.writeString(directory.resolve("token"), "training");
      Path caFile = Files.writeString(directory.resolve("ca.pem"), CA_CERTIFICATE);
      ClientPreloader.startPreloading(/* usesTls= */ true, caFile);
      // This loads the classes that start a TLS handshake, and then times out.
      runCommand(
          "job list --request-timeout=1s",
          "https://localhost:" + silentListener.getLocalPort(),
          directory);
      return COMMANDS.stream()
          .filter(command -> runCommand(command, server.getUrl(), directory) != ExitCodes.SUCCESS)
          .toList();
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static int runCommand(String command, String url, Path directory) {
    return TillerCommand.executeCommand(
        Stream.concat(
                Stream.of(command.split(" "))
                    .map(word ->
                        word.replace("JOB_FILE", "DIRECTORY/job.yaml")
                            .replace("DIRECTORY", directory.toString())),
                Stream.of(
                    "--address=" + url,
                    "--token-file=" + directory.resolve("token"),
                    "--ca-file=" + directory.resolve("ca.pem")))
            .toArray(String[]::new));
  }
}
