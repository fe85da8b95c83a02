package dev.tiller.client.model;

import java.util.List;

/**
 * What a job shows to the namespaces in its {@code export}.
 *
 * @param routes those of {@code export.routes}, as HOST/PATH; none while the job is stopped
 * @param claimedRoutes also those of its Traefik rules, in which the host may be "*"
 * @param tasks the tasks that discovery lists
 */
public record ExportedService(
    String namespace,
    String job,
    List<String> tags,
    List<String> routes,
    List<String> claimedRoutes,
    List<Endpoint> tasks) {

  /** Returns a unique name for a proxy's backend. No name of a namespace or job has a colon. */
  public String formatId() {
    return namespace + ":" + job;
  }

  /** A task and its exported port. */
  public record Endpoint(
      long taskId, int slot, String worker, String datacenter, String address, int port) {}
}
