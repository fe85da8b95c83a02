package dev.tiller.worker;

import dev.tiller.worker.WorkerConfig.HostPath;
import dev.tiller.worker.WorkerConfig.HostVolume;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a worker. Arguments: the data directory, a hidden path, the port, and stopTasksOnExit. */
public final class WorkerMain {
  private WorkerMain() {}

  private static Map<String, List<Path>> listDevices() {
    String paths = System.getenv("TEST_WORKER_DEVICES");
    return paths == null
        ? Map.of()
        : Map.of("fpga", Stream.of(paths.split(",", -1)).map(Path::of).toList());
  }

  public static void main(String[] arguments) throws Exception {
    Path tokenFile = Path.of(arguments[1]);
    var worker =
        TillerWorker.start(
            new WorkerConfig(
                "w1",
                "dc1",
                List.of(new GatewayAddress("127.0.0.1", Integer.parseInt(arguments[2]))),
                null,
                Path.of(arguments[0]),
                Map.of("rack", "r1"),
                new WorkerConfig.Capacity(
                    null,
                    null,
                    System.getenv("TEST_WORKER_ADDRESS"),
                    20_000,
                    10_000,
                    listDevices()),
                new WorkerConfig.Isolation(
                    null,
                    List.of(
                        tokenFile,
                        tokenFile.resolveSibling("exposed/keys/hidden"),
                        tokenFile.resolveSibling("read only/hidden file"),
                        tokenFile.resolveSibling("read only/hidden directory"),
                        tokenFile.resolveSibling("read only/hidden directory/file")),
                    List.of(
                        new HostPath(tokenFile.resolveSibling("exposed"), false),
                        new HostPath(tokenFile.resolveSibling("read only"), true)),
                    Map.of(
                        "shared",
                        new HostVolume(
                            new HostPath(tokenFile.resolveSibling("exposed"), false), List.of("*")),
                        "maps",
                        new HostVolume(
                            new HostPath(tokenFile.resolveSibling("read only"), true),
                            List.of("*")),
                        "private",
                        new HostVolume(
                            new HostPath(tokenFile.resolveSibling("exposed/private"), false),
                            List.of("billing")),
                        "logs",
                        new HostVolume(
                            new HostPath(Path.of(arguments[0], "tasks/logs"), true),
                            List.of("default", "ops"))),
                    Linux.isRoot() ? List.of("daemon", "app", "1234:daemon") : List.of(),
                    List.of("SYS_PTRACE")),
                true,
                Boolean.parseBoolean(arguments[3])),
            /* resetsHistory= */ false);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              try {
                worker.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }));
  }
}
