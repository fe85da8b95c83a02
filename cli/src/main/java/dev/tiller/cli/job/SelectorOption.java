package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Selections;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.model.JobSummary;
import dev.tiller.core.model.Namespaces;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects jobs by their labels. */
final class SelectorOption {
  /** A job that a command changes. A null {@code namespace} is that of the command's options. */
  record Target(@Nullable String namespace, String name) {
    <T> ApiRequest<T> createRequest(Function<String, ApiRequest<T>> requestForName) {
      return requestForName.apply(name).withNamespace(namespace);
    }

    String formatName() {
      return namespace == null ? name : Namespaces.qualifyName(namespace, name);
    }
  }

  @Option(
      names = {"-l", "--selector"},
      paramLabel = "SELECTOR",
      description = "Only jobs whose labels match, such as team=maps,tier!=db.")
  @Nullable String value;

  /**
   * Returns the jobs {@code names}, or the jobs that matched the selector and {@code isEligible} at
   * the first attempt of the command {@code action} with its idempotency key.
   */
  List<Target> selectTargets(
      String action,
      @Nullable List<String> names,
      Predicate<JobSummary> isEligible,
      ClientOptions client) {
    if ((names == null) == (value == null)) {
      throw new CommandException("give either the names of jobs or --selector");
    }
    if (names != null) {
      return names.stream().map(name -> new Target(null, name)).toList();
    }
    NavigableSet<String> matchedNames =
        client.listAll(Api.listJobs(null, null, null).withSelector(value)).stream()
            .filter(isEligible)
            .map(job -> Namespaces.qualifyName(job.namespace(), job.name()))
            .collect(Collectors.toCollection(TreeSet::new));
    String namespace = Objects.requireNonNullElse(client.findNamespace(), Namespaces.DEFAULT);
    List<Target> targets =
        Selections.recordSelection(
                String.join("\n", action, namespace, value), matchedNames, client)
            .stream()
            .map(name -> new Target(Namespaces.getNamespace(name), Namespaces.getLocalName(name)))
            .toList();
    if (targets.isEmpty()) {
      throw new CommandException("--selector=%s matches no job to change".formatted(value));
    }
    Output.printProgress("Selected jobs: " + targets.size());
    return targets;
  }
}
