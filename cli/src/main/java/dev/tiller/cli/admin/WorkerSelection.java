package dev.tiller.cli.admin;

import com.google.common.collect.Lists;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Selections;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.WorkerSummary;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects workers by their meta attributes. */
final class WorkerSelection {
  @Option(
      names = "--meta",
      paramLabel = "SELECTOR",
      description = "Only workers whose meta attributes match, such as rack=r1. Repeatable.")
  @Nullable List<String> requirements;

  @Nullable String findSelector() {
    return requirements == null ? null : String.join(",", requirements);
  }

  void requireOneTarget(@Nullable String name) {
    if ((name == null) == (requirements == null)) {
      throw new CommandException("give either the name of a worker or --meta");
    }
  }

  /**
   * Returns the worker {@code name}, or those that match now and also did at the first attempt of
   * the command {@code action} with its idempotency key. There is at least one.
   */
  List<WorkerSummary> selectWorkers(String action, @Nullable String name, ClientOptions client) {
    requireOneTarget(name);
    List<WorkerSummary> workers =
        name == null
            ? listRecordedWorkers(action, client)
            : List.of(client.execute(Api.getWorker(name)).summary());
    if (workers.isEmpty()) {
      throw new CommandException("--meta=%s matches no worker".formatted(findSelector()));
    }
    return workers;
  }

  private List<WorkerSummary> listRecordedWorkers(String action, ClientOptions client) {
    List<WorkerSummary> workers = listWorkers(client);
    var matchedNames = new TreeSet<>(Lists.transform(workers, WorkerSummary::name));
    String selectionId = "worker %s\n%s".formatted(action, findSelector());
    Set<String> names = Set.copyOf(Selections.recordSelection(selectionId, matchedNames, client));
    return workers.stream().filter(worker -> names.contains(worker.name())).toList();
  }

  List<WorkerSummary> listWorkers(ClientOptions client) {
    return client.listAll(Api.listWorkers(null, null, null, findSelector()));
  }

  /**
   * Sends a request for each of {@code workers}, and throws if any fails. One that needs no change
   * gets it too, so that a repeat with the same key cannot change it later.
   */
  static void changeWorkers(
      List<WorkerSummary> workers,
      Function<String, ApiRequest<Acknowledgement>> createRequest,
      ClientOptions client) {
    List<ApiRequest<Acknowledgement>> requests =
        workers.stream().map(WorkerSummary::name).map(createRequest).toList();
    for (var result : client.executeAll(requests)) {
      TillerException failure = ClientOptions.getFailure(result);
      if (failure != null) {
        throw failure;
      }
    }
  }
}
