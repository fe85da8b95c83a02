package dev.tiller.bench.replay;

import static dev.tiller.cli.dev.LocalCluster.getProcessName;

import dev.tiller.bench.control.ControlClient;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ControlResponse;
import dev.tiller.bench.control.wire.MeasureLiveHeap;
import dev.tiller.bench.control.wire.ProbeStatus;
import dev.tiller.bench.control.wire.ReadStatus;
import dev.tiller.bench.control.wire.SetFault;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.server.BenchServerMain;
import dev.tiller.bench.server.ClusterFaults;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** The server processes of a run, by server id. */
final class LocalServers {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterFiles files;
  private final int serverCount;
  private final ChildProcesses processes;
  private final ClusterFaults clusterFaults;
  private final ControlClient control;
  private final List<String> jvmFlags;
  private final long linkDelayNanos;
  private final UnaryOperator<String> qualifyJobName;

  LocalServers(
      ClusterFiles files,
      ChildProcesses processes,
      ControlClient control,
      List<String> jvmFlags,
      long linkDelayNanos,
      UnaryOperator<String> qualifyJobName)
      throws IOException {
    clusterFaults = new ClusterFaults(processes.getVolatileDirectory());
    this.qualifyJobName = qualifyJobName;
    this.linkDelayNanos = linkDelayNanos;
    this.files = files;
    this.serverCount = ServerConfig.loadConfig(files.getConfigFile(1)).members().size();
    this.processes = processes;
    this.control = control;
    this.jvmFlags = jvmFlags;
  }

  ClusterFaults getClusterFaults() {
    return clusterFaults;
  }

  void startServer(int serverId) throws IOException {
    String configFile = files.getConfigFile(serverId).toString();
    processes.startProcess(
        getProcessName(serverId),
        JavaCommand.of(
                JvmProfile.SERVER,
                BenchServerMain.class.getName(),
                configFile,
                Files.createDirectories(getMarkDirectory(serverId)).toString(),
                String.valueOf(linkDelayNanos))
            .withCommandPrefix(PrivateNetwork.createServerPrefix(serverId))
            .shareMemory(serverCount),
        jvmFlags);
  }

  void awaitListening(int serverId) throws IOException, InterruptedException {
    processes.awaitControlAddress(getProcessName(serverId));
  }

  boolean isAlive(int serverId) {
    return processes.isAlive(getProcessName(serverId));
  }

  boolean isListening(int serverId) {
    return processes.isListening(getProcessName(serverId));
  }

  void killServer(int serverId) {
    processes.killProcess(getProcessName(serverId));
  }

  void terminateServer(int serverId) {
    processes.terminateProcess(getProcessName(serverId));
  }

  void pauseServer(int serverId) throws IOException, InterruptedException {
    processes.sendSignal(getProcessName(serverId), "STOP");
  }

  void resumeServer(int serverId) throws IOException, InterruptedException {
    processes.sendSignal(getProcessName(serverId), "CONT");
  }

  Path getMarkDirectory(int serverId) {
    return processes.getVolatileDirectory().resolve(getProcessName(serverId));
  }

  Path getDataDirectory(int serverId) throws IOException {
    return ServerConfig.loadConfig(files.getConfigFile(serverId)).dataDirectory();
  }

  void enableHook(int serverId, FaultRecord fault, List<String> workerNames)
      throws IOException, InterruptedException {
    FaultTarget target = fault.event.target();
    sendRequest(
        serverId,
        ControlRequest.newBuilder()
            .setSetFault(
                SetFault.newBuilder()
                    .setKind(fault.event.kind().name())
                    .setLine(fault.line)
                    .setEnabled(true)
                    .addAllWorkerNames(workerNames)
                    .setJobName(
                        target.getScope() == FaultTarget.Scope.JOB
                            ? qualifyJobName.apply(target.getArgument())
                            : "")));
  }

  void disableHook(int serverId, FaultKind kind) throws IOException, InterruptedException {
    sendRequest(
        serverId,
        ControlRequest.newBuilder().setSetFault(SetFault.newBuilder().setKind(kind.name())));
  }

  ProbeStatus readProbe(int serverId) throws IOException, InterruptedException {
    return sendRequest(
            serverId, ControlRequest.newBuilder().setReadStatus(ReadStatus.getDefaultInstance()))
        .getStatus();
  }

  long measureLiveHeap(int serverId) throws IOException, InterruptedException {
    return sendRequest(
            serverId,
            ControlRequest.newBuilder().setMeasureLiveHeap(MeasureLiveHeap.getDefaultInstance()))
        .getLiveHeapBytes();
  }

  private ControlResponse sendRequest(int serverId, ControlRequest.Builder request)
      throws IOException, InterruptedException {
    return control
        .sendRequest(
            processes.awaitControlAddress(getProcessName(serverId)), request, REQUEST_TIMEOUT)
        .response();
  }
}
