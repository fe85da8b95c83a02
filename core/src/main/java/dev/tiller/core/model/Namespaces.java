package dev.tiller.core.model;

/**
 * The state knows a job by its qualified name: "NAMESPACE/NAME", or "NAME" in the default
 * namespace. Neither part can contain a slash.
 */
public final class Namespaces {
  public static final String DEFAULT = "default";

  /** Stands for every namespace, in a token or a request. */
  public static final String ALL = "*";

  private static final char SEPARATOR = '/';

  private Namespaces() {}

  public static String qualifyName(String namespace, String localName) {
    return namespace.equals(DEFAULT) ? localName : namespace + SEPARATOR + localName;
  }

  public static String getNamespace(String qualifiedName) {
    int index = qualifiedName.indexOf(SEPARATOR);
    return index < 0 ? DEFAULT : qualifiedName.substring(0, index);
  }

  public static String getLocalName(String qualifiedName) {
    return qualifiedName.substring(qualifiedName.indexOf(SEPARATOR) + 1);
  }

  public static boolean hasAllNamespaces(Token token) {
    return token.getRole() == Token.Role.ADMIN || token.getNamespacesList().contains(ALL);
  }

  /** A token that was created before namespaces existed has the default one. */
  public static boolean isPermitted(Token token, String namespace) {
    return hasAllNamespaces(token)
        || (token.getNamespacesCount() == 0
            ? namespace.equals(DEFAULT)
            : token.getNamespacesList().contains(namespace));
  }
}
