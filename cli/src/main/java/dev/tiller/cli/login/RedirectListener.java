package dev.tiller.cli.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.oauth2.sdk.AuthorizationResponse;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.id.State;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.cli.support.CommandException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Receives the provider's redirect of the browser, on the loopback interface. */
final class RedirectListener implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String PATH = "/callback";

  private final HttpServer server;

  RedirectListener(int port) throws IOException {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0);
    } catch (BindException _) {
      throw new CommandException(
          "port %d of %s is in use; pass --port or --device".formatted(port, HOST));
    }
  }

  String getUri() {
    return "http://%s:%d%s".formatted(HOST, server.getAddress().getPort(), PATH);
  }

  /** Ignores a redirect with another {@code state}, which any web page could cause. */
  String awaitCode(String state, Duration timeout) throws InterruptedException {
    BlockingQueue<AuthorizationResponse> responses = new LinkedBlockingQueue<>();
    server.createContext(
        PATH,
        exchange -> {
          try {
            var response =
                AuthorizationResponse.parse(URI.create(getUri()).resolve(exchange.getRequestURI()));
            if (new State(state).equals(response.getState())) {
              sendText(exchange, 200, "You can close this page, and return to the terminal.");
              responses.add(response);
              return;
            }
            sendText(exchange, 400, "This request belongs to another login.");
          } catch (ParseException _) {
            sendText(exchange, 400, "This is no redirect of a login.");
          }
        });
    server.start();
    AuthorizationResponse response = responses.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (response == null) {
      throw new CommandException(
          "the login was not finished within %d minutes".formatted(timeout.toMinutes()));
    } else if (!response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      throw new CommandException(
          "the provider refuses the login: %s (%s)"
              .formatted(error.getDescription(), error.getCode()));
    }
    return String.valueOf(response.toSuccessResponse().getAuthorizationCode());
  }

  private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("content-type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
