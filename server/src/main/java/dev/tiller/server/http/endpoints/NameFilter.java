package dev.tiller.server.http.endpoints;

import dev.tiller.core.model.Namespaces;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.routing.Exchange;
import java.util.Locale;

/** The parameters that filter a list by name. */
record NameFilter(String prefix, String lowerCaseSubstring) {
  static final Parameter<String> PREFIX =
      new Parameter<>("prefix", String.class, "Only items whose name starts with this.");
  static final Parameter<String> SEARCH =
      new Parameter<>("search", String.class, "Only items whose name contains this, in any case.");

  static NameFilter parse(Exchange exchange) {
    return new NameFilter(
        exchange.getParameter(PREFIX, ""),
        exchange.getParameter(SEARCH, "").toLowerCase(Locale.ROOT));
  }

  boolean matchesName(String name) {
    return name.startsWith(prefix) && containsSubstring(name);
  }

  /** A substring with a slash is searched for in NAMESPACE/NAME. */
  boolean matchesJobName(String qualifiedName) {
    String name = Namespaces.getLocalName(qualifiedName);
    return name.startsWith(prefix)
        && containsSubstring(
            lowerCaseSubstring.contains("/")
                ? Namespaces.getNamespace(qualifiedName) + "/" + name
                : name);
  }

  private boolean containsSubstring(String text) {
    return lowerCaseSubstring.isEmpty()
        || text.toLowerCase(Locale.ROOT).contains(lowerCaseSubstring);
  }
}
