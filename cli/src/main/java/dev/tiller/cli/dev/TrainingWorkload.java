package dev.tiller.cli.dev;

import static java.util.stream.Collectors.toMap;

import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinition.Constraint;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.TaskState;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Requests of every common kind, so that a server's method profiles cover their branches. */
final class TrainingWorkload {
  private static final int THREAD_COUNT = 12;
  private static final int JOBS_PER_THREAD = 200;

  /**
   * Enough for the methods of a request to reach the optimizing compiler on one of three servers.
   */
  private static final int ROUNDS_PER_THREAD = 700;

  /** A slow machine records less, instead of taking many minutes. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(25);

  private static final List<List<Constraint>> CONSTRAINTS =
      List.of(
          List.of(),
          List.of(),
          List.of(),
          List.of(new Constraint(null, "distinct_hosts", null, null)),
          List.of(new Constraint("meta.rack", "!=", "r1", null)),
          List.of(new Constraint("driver", "=", "simulated", null)),
          List.of(new Constraint("meta.rack", "in", null, List.of("r2", "r3", "r4", "r5"))),
          List.of(new Constraint("meta.rack", "regexp", "r1.*", null)));

  private final TillerClient client;
  private final SplittableRandom seeds = new SplittableRandom(1);

  TrainingWorkload(TillerClient client) {
    this.client = client;
  }

  void changeJobs() {
    long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
    try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      IntStream.range(0, THREAD_COUNT)
          .mapToObj(thread -> {
            SplittableRandom random = seeds.split();
            return CompletableFuture.runAsync(
                () -> runRounds("job-" + thread + "-", random, deadlineNanos), executor);
          })
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  void readLists() {
    List<ApiRequest<?>> requests =
        List.of(
            Api.getCluster(),
            Api.getActivity(),
            Api.getBackup(),
            Api.listJobs(null, null, null),
            Api.listWorkers(null, null, null),
            Api.listTasks(null, null, null),
            Api.listTasks(null, null, TaskState.RUNNING).withPage(Api.MAX_PAGE_SIZE, null),
            Api.listRepairs(),
            Api.listTokens(),
            Api.readEvents(null, null, null, Duration.ZERO),
            Api.readEvents(null, "job-0-0", null, Duration.ZERO));
    for (ApiRequest<?> request : requests) {
      // The client sends consecutive requests to different servers.
      IntStream.range(0, 6).forEach(_ -> client.execute(request));
    }
  }

  private void runRounds(String namePrefix, SplittableRandom random, long deadlineNanos) {
    for (int round = 0; round < ROUNDS_PER_THREAD && System.nanoTime() < deadlineNanos; round++) {
      String name = namePrefix + random.nextInt(JOBS_PER_THREAD);
      client.execute(Api.putJob(defineJob(name, random)));
      client.execute(Api.getJob(name));
      client.execute(
          random.nextBoolean()
              ? Api.scaleJob(name, chooseCount(random))
              : Api.stopJob(name, random.nextBoolean()));
    }
  }

  private static JobDefinition defineJob(String name, SplittableRandom random) {
    var shape = new SplittableRandom(name.hashCode());
    boolean batch = shape.nextInt(10) == 0;
    return JobDefinition.builder(name)
        .type(batch ? JobType.BATCH : JobType.SERVICE)
        .count(chooseCount(random))
        .command(List.of("./task", Long.toString(random.nextLong())))
        .env(batch ? Map.of(SimulatedRuntime.RUN_MS, "50") : createEnvironment(shape))
        .resources(
            new JobDefinition.Resources(
                shape.nextInt(100, 4000) + "m",
                shape.nextInt(64, 4096) + "MiB",
                shape.nextInt(8) == 0 ? List.of("http") : null))
        .priority(shape.nextInt(1, 100))
        .datacenters(List.of("dc1", "dc2", "dc3").subList(shape.nextInt(3), 3))
        .constraints(CONSTRAINTS.get(shape.nextInt(CONSTRAINTS.size())))
        .spread(shape.nextInt(6) == 0 ? "meta.rack" : null)
        .update(
            batch
                ? null
                : new JobDefinition.Update(
                    shape.nextInt(4) == 0 ? 2 : 0, null, null, false, null, "0s"))
        .build();
  }

  /** A third of the environments are large enough to be stored as chunks. */
  private static Map<String, String> createEnvironment(SplittableRandom random) {
    return IntStream.range(0, random.nextInt(3) == 0 ? 60 : 1)
        .boxed()
        .collect(toMap(index -> "VARIABLE_" + index, _ -> Long.toString(random.nextLong())));
  }

  private static int chooseCount(SplittableRandom random) {
    return random.nextInt(1, random.nextInt(20) == 0 ? 80 : 8);
  }
}
