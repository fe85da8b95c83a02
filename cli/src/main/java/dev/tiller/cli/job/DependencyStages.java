package dev.tiller.cli.job;

import dev.tiller.cli.job.SelectorOption.Target;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.core.model.JobSpecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Orders stored jobs, so that none is run again while its dependency still has its old result. */
final class DependencyStages {
  private DependencyStages() {}

  /** Each job follows the stages of the targets that it depends on. */
  static List<List<Target>> listStages(List<Target> targets, ClientOptions client) {
    var results =
        client.executeAll(
            targets.stream().map(target -> target.createRequest(Api::getJob)).toList());
    Map<Target, List<String>> remaining = new LinkedHashMap<>();
    for (int index = 0; index < targets.size(); index++) {
      TillerException failure = ClientOptions.getFailure(results.get(index));
      if (failure != null && failure.getStatus() != 404) {
        throw failure;
      }
      List<String> names =
          failure == null ? results.get(index).join().definition().dependsOn() : null;
      remaining.put(targets.get(index), Objects.requireNonNullElse(names, List.of()));
    }
    List<List<Target>> stages = new ArrayList<>();
    while (!remaining.isEmpty()) {
      Set<Target> awaited = new HashSet<>(remaining.keySet());
      for (Target target : remaining.keySet()) {
        // A dependency on a template means one of its children.
        String templateName = JobSpecs.findTemplateName(target.name());
        if (templateName != null) {
          awaited.add(new Target(target.namespace(), templateName));
        }
      }
      List<Target> ready =
          remaining.entrySet().stream()
              .filter(job ->
                  job.getValue().stream()
                      .noneMatch(
                          name -> awaited.contains(new Target(job.getKey().namespace(), name))))
              .map(Map.Entry::getKey)
              .toList();
      // Reads beside other clients' changes can show a cycle, which no state has.
      stages.add(ready.isEmpty() ? List.copyOf(remaining.keySet()) : ready);
      stages.getLast().forEach(remaining::remove);
    }
    return stages;
  }
}
