package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.jobspec.Fields;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The namespace that a request selects, and those that its token may use. */
public final class NamespaceScope {
  static final Parameter<String> PARAMETER =
      new Parameter<>(
          "namespace",
          String.class,
          "The namespace. In a list, * stands for all that the token may read.");

  private final Token token;
  private final @Nullable String requested;

  NamespaceScope(Token token, @Nullable String requested) {
    this.token = token;
    this.requested =
        (requested == null || requested.equals(Namespaces.ALL))
            ? requested
            : checkNamespace(requested);
  }

  /** A request that selects no permitted namespace counts toward the token's first. */
  static Flow selectFlow(ClusterState state, Token token, @Nullable String requested) {
    String namespace =
        requested == null || requested.equals(Namespaces.ALL) ? Namespaces.DEFAULT : requested;
    if (!Namespaces.isPermitted(token, namespace)) {
      namespace = token.getNamespacesCount() == 0 ? Namespaces.DEFAULT : token.getNamespaces(0);
    }
    return new Flow(
        state.getNamespaces().findNamespace(namespace) == null ? Flow.NO_NAMESPACE : namespace,
        token.getName());
  }

  /** Returns the one namespace that the request selects. */
  public String getNamespace() {
    return checkNamespace(requested == null ? Namespaces.DEFAULT : requested);
  }

  /** Returns the state's name for {@code localName} in the request's namespace. */
  public String qualifyName(String localName) {
    if (!Namespaces.getLocalName(localName).equals(localName)) {
      throw new InvalidFieldException(
          "name",
          "expected a name without '/', found %s; the parameter \"namespace\" selects a namespace"
              .formatted(quoteValue(localName)));
    }
    return Namespaces.qualifyName(getNamespace(), localName);
  }

  /** Returns {@code namespace}, and throws unless it is a valid name that the token may use. */
  public String checkNamespace(String namespace) {
    if (!isPermitted(Fields.parseName("namespace", namespace))) {
      throw new ProblemException(
          403,
          "the token has no access to namespace=%s; select one of %s"
              .formatted(
                  namespace,
                  token.getNamespacesCount() == 0
                      ? List.of(Namespaces.DEFAULT)
                      : token.getNamespacesList()));
    }
    return namespace;
  }

  public @Nullable String findRequested() {
    return requested;
  }

  public boolean isPermitted(String namespace) {
    return Namespaces.isPermitted(token, namespace);
  }

  public boolean isJobPermitted(String qualifiedName) {
    return isPermitted(Namespaces.getNamespace(qualifiedName));
  }

  /** A token that is limited to namespaces sees nothing of their deleted predecessors. */
  public boolean isTaskPermitted(ClusterState state, String jobName, long taskId) {
    return Namespaces.hasAllNamespaces(token)
        || (isJobPermitted(jobName) && !state.getNamespaces().isFormerTask(jobName, taskId));
  }

  /** The same for a record of namespace {@code name}; {@code isCurrent} tests whose it is. */
  public boolean isHistoryPermitted(
      ClusterState state, String name, Predicate<Namespace> isCurrent) {
    if (Namespaces.hasAllNamespaces(token)) {
      return true;
    }
    Namespace namespace = state.getNamespaces().findNamespace(name);
    return namespace != null && isPermitted(name) && isCurrent.test(namespace);
  }

  public boolean hasAllNamespaces() {
    return Namespaces.hasAllNamespaces(token);
  }

  public boolean isAdmin() {
    return token.getRole() == Token.Role.ADMIN;
  }

  /** Returns a test of qualified names, for a list that shows "default" unless told otherwise. */
  public Predicate<String> createListFilter() {
    if (Namespaces.ALL.equals(requested)) {
      return this::isJobPermitted;
    }
    String namespace = getNamespace();
    return name -> Namespaces.getNamespace(name).equals(namespace);
  }

  /** For a request that covers every permitted namespace unless it selects one. */
  public boolean isCovered(String namespace) {
    return (requested == null || requested.equals(Namespaces.ALL))
        ? isPermitted(namespace)
        : requested.equals(namespace);
  }
}
