package dev.tiller.core.ingress;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The requests for {@code host} whose path starts with {@code path}. Neither has a character that
 * is special in a proxy's configuration.
 */
public record Route(String host, String path) {
  public static final String ANY_HOST = "*";
  static final Route ANY = new Route(ANY_HOST, "/");

  private static final int MAX_HOST_LENGTH = 253;
  private static final Pattern HOST = Pattern.compile("[a-z0-9]([a-z0-9._-]*[a-z0-9])?");
  private static final Pattern PATH = Pattern.compile("/[A-Za-z0-9/._~-]{0,255}");

  /** Parses HOST or HOST/PATH, or throws an {@link IllegalArgumentException}. */
  public static Route parse(String text) {
    int pathIndex = text.indexOf('/');
    Route host = createForHost(pathIndex < 0 ? text : text.substring(0, pathIndex));
    String path = pathIndex < 0 ? "/" : text.substring(pathIndex);
    if (host.hasAnyHost() || !PATH.matcher(path).matches()) {
      throw new IllegalArgumentException(
          "expected HOST or HOST/PATH such as example.com/api, of letters, digits and . _ ~ - /");
    }
    return new Route(host.host, path);
  }

  /** Returns {@link #ANY} unless {@code text} is a literal host name. */
  static Route createForHost(String text) {
    String host = text.toLowerCase(Locale.ROOT);
    return host.length() <= MAX_HOST_LENGTH && HOST.matcher(host).matches()
        ? new Route(host, "/")
        : ANY;
  }

  /** Uses the part of {@code text} before its first character that may be encoded or a pattern. */
  static Route createForPath(String text) {
    Matcher literal = PATH.matcher(text);
    return literal.lookingAt() ? new Route(ANY_HOST, literal.group()) : ANY;
  }

  public boolean hasAnyHost() {
    return host.equals(ANY_HOST);
  }

  /** Returns the requests that match both routes, or null if there are none. */
  @Nullable Route findIntersection(Route other) {
    if ((!hasAnyHost() && !other.hasAnyHost() && !host.equals(other.host))
        || (!path.startsWith(other.path) && !other.path.startsWith(path))) {
      return null;
    }
    return new Route(
        hasAnyHost() ? other.host : host, path.length() > other.path.length() ? path : other.path);
  }

  @Override
  public String toString() {
    return host + path;
  }
}
