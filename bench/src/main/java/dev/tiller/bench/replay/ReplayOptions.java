package dev.tiller.bench.replay;

import com.google.common.net.HostAndPort;
import dev.tiller.bench.fleet.FleetCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** Where and how a trace is replayed. */
public final class ReplayOptions {
  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Parent of the run's data and logs. Default: the temporary directory.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep data and logs. A failed run always keeps its logs.")
  boolean keepFiles;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      defaultValue = "${env:TILLER_BENCH_BASE_PORT:-0}",
      description = "First port of the local servers. Default: a free range.")
  int basePort;

  @Option(
      names = "--server-jvm-flag",
      paramLabel = "FLAG",
      description = "Added to each server's JVM; {name} becomes the process name. Repeatable.")
  List<String> serverJvmFlags = new ArrayList<>();

  @Option(
      names = "--fleet-jvm-flag",
      paramLabel = "FLAG",
      description = "Added to each fleet's JVM; {name} becomes the process name. Repeatable.")
  List<String> fleetJvmFlags = new ArrayList<>();

  @Option(
      names = "--serial-changes",
      description = "Send a job's change only after its previous one was acknowledged.")
  boolean serialChanges;

  @Option(names = "--hops", description = "Report the time of each hop and hand-off of a start.")
  boolean recordsHops;

  @Option(names = "--no-standby", description = "Give each worker only one connection.")
  boolean withoutStandby;

  @Option(names = "--no-server-faults", description = "Skip the faults and snapshots of servers.")
  boolean withoutServerFaults;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Use the running cluster for which `tiller cluster init` wrote DIR.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--fleet",
      paramLabel = "HOST[:PORT]",
      split = ",",
      converter = AddressConverter.class,
      description = "Run the workers in these `tiller-bench fleet` processes. Requires --cluster.")
  List<HostAndPort> fleetAddresses = new ArrayList<>();

  static final class AddressConverter implements ITypeConverter<HostAndPort> {
    @Override
    public HostAndPort convert(String text) {
      return HostAndPort.fromString(text).withDefaultPort(FleetCommand.DEFAULT_PORT);
    }
  }
}
