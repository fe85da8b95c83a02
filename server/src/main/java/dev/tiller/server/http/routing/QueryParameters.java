package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.findNearestName;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;

/** Parses a request's query, and checks its names. */
final class QueryParameters {
  private QueryParameters() {}

  static void checkNames(Route route, MultiMap query) {
    query.names().forEach(name -> checkName(route, query, name));
  }

  static MultiMap parseQuery(HttpServerRequest request) {
    try {
      return request.params();
    } catch (IllegalArgumentException invalid) {
      throw new ProblemException(400, "the query string is malformed");
    }
  }

  /** A misspelt parameter, such as that of a compare-and-set, must not be ignored. */
  private static void checkName(Route route, MultiMap query, String name) {
    List<String> validNames = route.parameters.stream().map(Parameter::name).toList();
    if (!validNames.contains(name)) {
      throw new InvalidFieldException(
          name,
          validNames.isEmpty()
              ? "this request takes no query parameters"
              : "unknown query parameter; the nearest valid name is "
                  + quoteValue(findNearestName(name, validNames)));
    }
    if (query.getAll(name).size() > 1) {
      throw new InvalidFieldException(name, "is given more than once");
    }
  }
}
