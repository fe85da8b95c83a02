package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;

import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.ProviderDefinition;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.login.ProviderFields;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes that configure single sign-on. */
public final class ProviderEndpoints {
  private static final String PATH = "/v1/providers/{name}";

  private ProviderEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/providers",
                ADMIN,
                "listProviders",
                "List the providers of single sign-on")
            .buildPaged(ProviderDefinition.class, ProviderEndpoints::listProviders),
        Route.defineRoute("PUT", PATH, ADMIN, "putProvider", "Create or replace a provider")
            .withBody(ProviderDefinition.class)
            .buildJson(Acknowledgement.class, ProviderEndpoints::putProvider),
        Route.defineRoute(
                "DELETE", PATH, ADMIN, "deleteProvider", "Delete a provider and revoke its tokens")
            .buildJson(
                Acknowledgement.class,
                exchange ->
                    Results.submitAndAcknowledge(
                        exchange,
                        Command.newBuilder().setDeleteIdentityProvider(exchange.getPathName()))));
  }

  private static CompletableFuture<Page<ProviderDefinition>> listProviders(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(state ->
        paging.selectByName(
            state.getClusterInfo().getIdentityProvidersList().stream(),
            IdentityProvider::getName,
            ProviderFields::formatProvider));
  }

  private static CompletableFuture<Acknowledgement> putProvider(Exchange exchange) {
    IdentityProvider provider =
        ProviderFields.parseProvider(
            exchange.getPathName(), exchange.parseBody(ProviderDefinition.class));
    return Results.submitAndAcknowledge(
        exchange, Command.newBuilder().setPutIdentityProvider(provider));
  }
}
