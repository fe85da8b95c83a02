package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Maps;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.NamespaceDefinition.Amounts;
import dev.tiller.client.model.NamespaceInfo;
import dev.tiller.client.model.Page;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RetainedLimits;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceUsage;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.CountFields;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.Units;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes of namespaces. */
public final class NamespaceEndpoints {
  private static final Pattern DEVICE_QUOTA = Pattern.compile("[0-9]{1,9}|" + Amounts.UNLIMITED);
  private static final int MAX_WEIGHT = 1000;
  private static final long MAX_QUOTA_CORES = 1_000_000_000;
  private static final long MAX_QUOTA_TIB = 1_000_000;

  private NamespaceEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/namespaces",
                READ,
                "listNamespaces",
                "List the token's namespaces by name")
            .buildPaged(NamespaceInfo.class, NamespaceEndpoints::listNamespaces),
        Route.defineRoute(
                "GET",
                "/v1/namespaces/{name}",
                READ,
                "getNamespace",
                "Get a namespace's limits and usage")
            .buildJson(NamespaceInfo.class, NamespaceEndpoints::getNamespace),
        Route.defineRoute(
                "PUT",
                "/v1/namespaces/{name}",
                ADMIN,
                "putNamespace",
                "Create a namespace, or replace its limits")
            .withBody(NamespaceDefinition.class)
            .buildJson(Acknowledgement.class, NamespaceEndpoints::putNamespace),
        Route.defineRoute(
                "PATCH",
                "/v1/namespaces/{name}",
                ADMIN,
                "updateNamespace",
                "Create a namespace, or change only the given limits")
            .withBody(NamespaceDefinition.class)
            .buildJson(Acknowledgement.class, NamespaceEndpoints::updateNamespace),
        Route.defineRoute(
                "DELETE",
                "/v1/namespaces/{name}",
                ADMIN,
                "deleteNamespace",
                "Delete a namespace that has no job")
            .buildJson(Acknowledgement.class, NamespaceEndpoints::deleteNamespace));
  }

  private static CompletableFuture<Page<NamespaceInfo>> listNamespaces(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        state -> state.getNamespaces().getRecordCount(),
        state ->
            paging.selectByName(
                state.getNamespaces().listNamespaces().stream()
                    .filter(namespace -> exchange.getScope().isPermitted(namespace.getName())),
                Namespace::getName,
                namespace -> renderNamespace(state, namespace)));
  }

  private static CompletableFuture<NamespaceInfo> getNamespace(Exchange exchange) {
    String name = exchange.getScope().checkNamespace(exchange.getPathName());
    return exchange.readState(state -> {
      Namespace namespace = state.getNamespaces().findNamespace(name);
      if (namespace == null) {
        throw ProblemException.createNotFound("namespace", name);
      }
      return renderNamespace(state, namespace);
    });
  }

  private static NamespaceInfo renderNamespace(ClusterState state, Namespace namespace) {
    NamespaceUsage usage = state.getNamespaces().getUsage(namespace.getName());
    int workerCount = state.getWorkers().size();
    var quota =
        new Amounts(
            namespace.hasQuotaCpuMillis() ? Units.formatCpu(namespace.getQuotaCpuMillis()) : null,
            namespace.hasQuotaMemoryMib()
                ? Units.formatMemory(namespace.getQuotaMemoryMib())
                : null,
            formatDevices(namespace.getQuotaDevicesList()));
    return new NamespaceInfo(
        namespace.getName(),
        Quotas.hasQuota(namespace) ? quota : null,
        namespace.hasMaxPriority() ? namespace.getMaxPriority() : null,
        usage.jobCount(),
        new Amounts(
            Units.formatCpu(usage.getTotalCpuMillis(workerCount)),
            Units.formatMemory(usage.getTotalMemoryMib(workerCount)),
            formatDevices(
                usage.getDeviceKinds().stream()
                    .sorted()
                    .map(kind ->
                        NamedCounts.createEntry(kind, usage.getTotalDeviceCount(kind, workerCount)))
                    .filter(devices -> devices.getCount() != 0)
                    .toList())),
        state.getNamespaces().getWeight(namespace.getName()));
  }

  private static @Nullable Map<String, String> formatDevices(List<NamedCount> entries) {
    Map<String, String> counts = new TreeMap<>();
    entries.forEach(entry -> counts.put(entry.getName(), Long.toString(entry.getCount())));
    return counts.isEmpty() ? null : counts;
  }

  /** Returns the quotas by kind, sorted. */
  private static Map<String, String> listDeviceQuotas(@Nullable Amounts quota) {
    Map<String, String> devices =
        new TreeMap<>(quota == null || quota.devices() == null ? Map.of() : quota.devices());
    Fields.requireSize("quota.devices", devices.size(), CountFields.MAX_NAME_COUNT);
    devices.forEach((kind, count) -> {
      String field = "quota.devices." + CountFields.parseName("quota.devices", kind);
      Fields.requireMatch(
          field, Fields.requirePresent(field, count), DEVICE_QUOTA, "a number or unlimited");
    });
    return devices;
  }

  private static CompletableFuture<Acknowledgement> putNamespace(Exchange exchange) {
    NamespaceDefinition definition = exchange.parseBody(NamespaceDefinition.class);
    return Results.submitAndAcknowledge(exchange, createCommand(exchange, definition));
  }

  private static CompletableFuture<Acknowledgement> updateNamespace(Exchange exchange) {
    NamespaceDefinition definition = exchange.parseBody(NamespaceDefinition.class);
    Amounts quota = definition.quota();
    RetainedLimits.Builder retained =
        RetainedLimits.newBuilder()
            .setQuotaCpu(quota == null || quota.cpu() == null)
            .setQuotaMemory(quota == null || quota.memory() == null)
            .setMaxPriority(definition.maxPriority() == null)
            .setWeight(definition.weight() == null);
    retained.addAllUnlimitedDeviceKinds(
        Maps.filterValues(listDeviceQuotas(quota), Amounts.UNLIMITED::equals).keySet());
    return Results.submitAndAcknowledge(
        exchange, createCommand(exchange, definition).setRetainedLimits(retained));
  }

  private static Command.Builder createCommand(Exchange exchange, NamespaceDefinition definition) {
    Namespace.Builder namespace =
        Namespace.newBuilder().setName(Fields.parseName("name", exchange.getPathName()));
    Amounts quota = definition.quota();
    if (quota != null && quota.cpu() != null && !quota.cpu().equals(Amounts.UNLIMITED)) {
      namespace.setQuotaCpuMillis(Units.parseCpu("quota.cpu", quota.cpu(), 0, MAX_QUOTA_CORES));
    }
    if (quota != null && quota.memory() != null && !quota.memory().equals(Amounts.UNLIMITED)) {
      namespace.setQuotaMemoryMib(
          Units.parseMemory("quota.memory", quota.memory(), 0, MAX_QUOTA_TIB));
    }
    Maps.filterValues(listDeviceQuotas(quota), count -> !Amounts.UNLIMITED.equals(count))
        .forEach((kind, count) ->
            namespace.addQuotaDevices(NamedCounts.createEntry(kind, Long.parseLong(count))));
    if (definition.maxPriority() != null) {
      namespace.setMaxPriority(
          Fields.requireRange("max_priority", definition.maxPriority(), 0, 1000));
    }
    Integer weight = definition.weight();
    if (weight != null && Fields.requireRange("weight", weight, 1, MAX_WEIGHT) > 1) {
      namespace.setWeight(weight);
    }
    return Command.newBuilder().setPutNamespace(namespace);
  }

  private static CompletableFuture<Acknowledgement> deleteNamespace(Exchange exchange) {
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setDeleteNamespace(DeleteNamespace.newBuilder().setName(exchange.getPathName())));
  }
}
