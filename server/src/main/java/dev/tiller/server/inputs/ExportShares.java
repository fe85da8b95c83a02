package dev.tiller.server.inputs;

import com.google.common.collect.Multimaps;
import dev.tiller.client.model.ExportedService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Shortens the exports of the namespaces that would make a proxy's file exceed its limit. */
final class ExportShares {
  /** Estimates the text that a template adds to the names of a job, route or task. */
  private static final int LINE_BYTES = 40;

  private ExportShares() {}

  /**
   * Returns {@code services} with about {@code shareBytes} of each namespace at most. A larger one
   * loses tasks of its largest jobs, and if one task of each is too much, its last jobs by name.
   */
  static List<ExportedService> limitNamespaces(List<ExportedService> services, long shareBytes) {
    List<ExportedService> result = new ArrayList<>();
    for (List<ExportedService> owned :
        Multimaps.asMap(Multimaps.index(services, ExportedService::namespace)).values()) {
      List<ExportedService> retained = new ArrayList<>();
      long freeBytes = shareBytes;
      for (ExportedService service : owned) {
        long bytes = estimateBytesWithOneTask(service);
        if (bytes > freeBytes) {
          break;
        }
        freeBytes -= bytes;
        retained.add(service);
      }
      int maxTaskCount = findMaxTaskCount(retained, freeBytes / LINE_BYTES);
      retained.forEach(service -> result.add(limitTasks(service, maxTaskCount)));
    }
    return result;
  }

  private static long estimateBytesWithOneTask(ExportedService service) {
    int lineBytes = LINE_BYTES + service.formatId().length();
    return LINE_BYTES
        + lineBytes
        + service.routes().stream().mapToLong(route -> lineBytes + route.length()).sum();
  }

  /** Returns the tasks that each job may list, if {@code extraCount} fit beyond one of each. */
  private static int findMaxTaskCount(List<ExportedService> services, long extraCount) {
    List<Integer> extraCounts =
        services.stream()
            .map(service -> Math.max(0, service.tasks().size() - 1))
            .sorted(Comparator.naturalOrder())
            .toList();
    long freeCount = extraCount;
    for (int index = 0; index < extraCounts.size(); index++) {
      long equalShare = freeCount / (extraCounts.size() - index);
      if (extraCounts.get(index) > equalShare) {
        return 1 + (int) equalShare;
      }
      freeCount -= extraCounts.get(index);
    }
    return Integer.MAX_VALUE;
  }

  private static ExportedService limitTasks(ExportedService service, int maxTaskCount) {
    return new ExportedService(
        service.namespace(),
        service.job(),
        service.tags(),
        service.routes(),
        service.claimedRoutes(),
        service.tasks().subList(0, Math.min(maxTaskCount, service.tasks().size())));
  }
}
