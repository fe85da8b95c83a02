package dev.tiller.protocol.registry;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets the output of a failed skopeo, whose exit code does not tell the cause. */
public final class SkopeoErrors {
  /** {@code description} may refer to the groups of {@code pattern}. */
  private record Cause(Pattern pattern, String description) {
    Cause(String regexp, String description) {
      this(Pattern.compile(regexp, Pattern.CASE_INSENSITIVE), description);
    }
  }

  /** Each pattern has a space, so no image's name can match. */
  private static final List<Cause> TRANSIENT_CAUSES =
      List.of(
          new Cause(
              "(?: StatusCode:|status code from registry|HTTP status:|parsing HTTP) (408|429|5\\d\\d)",
              "HTTP status $1"),
          new Cause("too many requests| toomanyrequests: ", "HTTP status 429"),
          // A proxy's answer to CONNECT.
          new Cause(": (bad gateway|service unavailable|gateway timeout)", "$1"),
          new Cause(
              "connection (refused|reset|timed out)|no route to host|network is unreachable", "$0"),
          new Cause("i/o timeout|handshake timeout|context deadline exceeded", "a timeout"),
          new Cause(": lookup |no such host", "a failed DNS lookup"),
          new Cause(
              "(:|unexpected) EOF\\b|broken pipe|stream error|sent GOAWAY|connection lost|closed network connection"
                  + "|closed idle connection|dial tcp",
              "a connection error"),
          // skopeo reports this instead of the failure of /v2/ if /v1/_ping answers.
          new Cause("talk to a V1 ", "a failed ping of the registry"));

  private static final Pattern FATAL_RECORD = Pattern.compile("level=fatal msg=\"(.*)\"");

  private SkopeoErrors() {}

  /**
   * Returns why a repeat may succeed, in words that quote nothing from the registry. With mirrors,
   * the output lists every source, and any that is unavailable may have the image.
   */
  public static Optional<String> findTransientCause(String output) {
    for (Cause cause : TRANSIENT_CAUSES) {
      Matcher matcher = cause.pattern().matcher(output);
      if (matcher.find()) {
        return Optional.of(
            cause.pattern().matcher(matcher.group()).replaceFirst(cause.description()));
      }
    }
    return Optional.empty();
  }

  /** Returns the error in {@code output}, without the time and quoting of skopeo's log format. */
  public static String extractMessage(String output) {
    Matcher matcher = FATAL_RECORD.matcher(output);
    String message =
        matcher.find() ? matcher.group(1).replace("\\\"", "\"").replace("\\n", " ") : output;
    // skopeo sleeps after a 429 until its timeout, and says so only with --debug.
    return output.contains("Too many requests to ")
        ? message
            .replace("context deadline exceeded", "too many requests (HTTP status 429)")
            .strip()
        : message.strip();
  }
}
