package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Resources;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The budget leaves room for two states. A leader reloads none, so its state and what it derives
 * for waiting jobs may together take twice their charge.
 */
class LeaderHeapTest {
  private enum Backlog {
    PLAIN,
    OWN_CONSTRAINT,
    OWN_VALUES,
    DEVICES,
    SEATS,
    DEPENDENCIES
  }

  /** N1750. The heap is measured in a JVM in which no other test allocates. */
  @Test
  void waitingJobsTakeAtMostTwiceTheirCharge() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                LeaderHeapTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains(Backlog.DEPENDENCIES.name());
  }

  /** Prints the bytes for each job, and exits with 1 if any exceeds the bound. */
  public static void main(String[] args) throws IOException {
    boolean isWithinBound = true;
    for (Backlog backlog : Backlog.values()) {
      var fleet = new Fleet();
      fleet.addWorkers(120, 1000, "dc1");
      // The first jobs fill the indexes and caches whose size has a constant bound.
      int firstCount = backlog == Backlog.OWN_CONSTRAINT ? 2500 : 600;
      int jobCount = 600;
      submitJobs(fleet, backlog, 0, firstCount);
      long heapBytes = -measureLeaderBytes(fleet);
      long chargeBytes = -StateBudget.getChargeBytes(fleet.fixture.getState());
      submitJobs(fleet, backlog, firstCount, jobCount);
      heapBytes += measureLeaderBytes(fleet);
      chargeBytes += StateBudget.getChargeBytes(fleet.fixture.getState());
      System.out.printf(
          "%s: heapBytes=%d chargeBytes=%d%n",
          backlog, heapBytes / jobCount, chargeBytes / jobCount);
      isWithinBound &= heapBytes <= 2 * chargeBytes;
    }
    System.exit(isWithinBound ? 0 : 1);
  }

  /** Subtracts the size of one state, which stands for that of the fixture's second replica. */
  private static long measureLeaderBytes(Fleet fleet) throws IOException {
    long usedBytes = measureUsedBytes();
    ClusterState copy = copyState(fleet.fixture.getState());
    try {
      long stateBytes = measureUsedBytes() - usedBytes;
      return usedBytes - stateBytes;
    } finally {
      Reference.reachabilityFence(copy);
      Reference.reachabilityFence(fleet);
    }
  }

  private static ClusterState copyState(ClusterState state) throws IOException {
    var output = new ByteArrayOutputStream();
    new Snapshot(state, 0).writeTo(output);
    return Snapshot.readFrom(new ByteArrayInputStream(output.toByteArray())).state();
  }

  private static long measureUsedBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void submitJobs(Fleet fleet, Backlog backlog, int firstIndex, int count)
      throws IOException {
    for (int index = firstIndex; index < firstIndex + count; index++) {
      // A parsed spec shares no string with another.
      fleet.submitJob(JobSpec.parseFrom(createJob(backlog, index).toByteArray()).toBuilder());
    }
    fleet.fixture.runUntilSettled();
    // Replaces the entries that the fixture retains for its comparisons.
    IntStream.range(0, 100).forEach(_ -> fleet.renewWorker(0));
  }

  private static JobSpec createJob(Backlog backlog, int index) {
    JobSpec.Builder spec = createSpec("job" + index, 1, 64_000).setType(JobType.BATCH);
    Resources.Builder resources = spec.getTaskBuilder().getResourcesBuilder();
    List<String> names = IntStream.range(0, 16).mapToObj(name -> index + "_" + name).toList();
    Constraint.Builder constraint = Constraint.newBuilder().setAttribute("meta.rack");
    switch (backlog) {
      case PLAIN -> {}
      case OWN_CONSTRAINT ->
          spec.getPlacementBuilder()
              .addConstraints(
                  constraint.setOperator(Constraint.Operator.NOT_EQUAL).addValues("x" + index));
      case OWN_VALUES -> {
        IntStream.range(0, 100).forEach(value -> constraint.addValues(index + "_" + value));
        spec.getPlacementBuilder().addConstraints(constraint.setOperator(Constraint.Operator.IN));
      }
      case DEVICES -> names.forEach(name -> resources.addDevices(NamedCounts.createEntry(name, 1)));
      case SEATS ->
          names.forEach(name -> resources.addClusterResources(NamedCounts.createEntry(name, 1)));
      case DEPENDENCIES -> spec.addAllDependsOn(names);
    }
    return spec.build();
  }
}
