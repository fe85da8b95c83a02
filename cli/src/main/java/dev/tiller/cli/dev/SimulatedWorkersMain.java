package dev.tiller.cli.dev;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.TaskObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The process that runs some of the simulated workers of {@code tiller dev}. */
final class SimulatedWorkersMain {
  /** Each worker has two connections, and a process may be limited to 20,000 open files. */
  static final int MAX_WORKERS_PER_PROCESS = 4000;

  private static final int DATACENTER_COUNT = 3;
  private static final int WORKERS_PER_RACK = 20;

  private SimulatedWorkersMain() {}

  static JavaCommand createCommand(Path directory, int firstIndex, int endIndex) {
    return JavaCommand.of(
        JvmProfile.FLEET,
        SimulatedWorkersMain.class.getName(),
        directory.toString(),
        Integer.toString(firstIndex),
        Integer.toString(endIndex));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    CertificateAuthority authority;
    List<GatewayAddress> gateways;
    try (var cluster =
        LocalCluster.openCluster(Path.of(arguments[0]), LocalCluster.ServerLauncher.DEFAULT)) {
      authority = cluster.getFiles().readCertificateAuthority();
      gateways = cluster.getGatewayAddresses();
    }
    var fleet =
        new SimulatedFleet(
            new SimulatedFleet.Options(
                gateways,
                name -> authority.issueCredentials(new Identity.Worker(name), List.of()),
                TaskObserver.NONE,
                Math.min(4, Runtime.getRuntime().availableProcessors()),
                /* useStandby= */ true));
    fleet.addWorkers(
        IntStream.range(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
            .mapToObj(SimulatedWorkersMain::describeWorker)
            .toList());
    Thread.currentThread().join();
  }

  private static WorkerInfo describeWorker(int index) {
    return WorkerInfo.newBuilder()
        .setName("simulated-" + (index + 1))
        .setDatacenter("dc" + (index % DATACENTER_COUNT + 1))
        .setAddress(LocalCluster.LOOPBACK_ADDRESS)
        .setCpuMillis(32_000)
        .setMemoryMib(128 * 1024)
        .setFirstPort(20_000)
        .setPortCount(10_000)
        .addAllAttributes(
            Capabilities.FEATURES.stream().sorted().map(Capabilities::createAttribute).toList())
        .addAttributes(Variable.newBuilder().setName("driver").setValue("simulated"))
        .addAttributes(
            Variable.newBuilder()
                .setName("meta.rack")
                .setValue("r" + (index / WORKERS_PER_RACK + 1)))
        .build();
  }
}
