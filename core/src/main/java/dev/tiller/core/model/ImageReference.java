package dev.tiller.core.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a container image.
 *
 * @param repository with its registry, if it names one
 * @param tag may be empty
 * @param sha256 the hash of the image's manifest, or empty
 */
public record ImageReference(String repository, String tag, String sha256) {
  private static final int MAX_LENGTH = 512;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "((?:[A-Za-z0-9][A-Za-z0-9.-]*(?::\\d{1,5})?/)?[a-z0-9][a-z0-9._-]*(?:/[a-z0-9][a-z0-9._-]*)*)"
              + "(?::(\\w[\\w.-]{0,127}))?(?:@sha256:([0-9a-f]{64}))?");
  private static final Pattern LOOPBACK_REGISTRY =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3})(:\\d+)?/");

  /**
   * Parses REPOSITORY[:TAG][@sha256:HASH].
   *
   * @throws IllegalArgumentException if {@code text} has another syntax
   */
  public static ImageReference parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (text.length() > MAX_LENGTH || !matcher.matches()) {
      throw new IllegalArgumentException(
          "expected an image such as registry.example.com/team/app:1.4");
    }
    return new ImageReference(
        matcher.group(1),
        requireNonNullElse(matcher.group(2), ""),
        requireNonNullElse(matcher.group(3), ""));
  }

  public ImageReference withSha256(String hash) {
    return new ImageReference(repository, tag, hash);
  }

  /** Returns the arguments that name this image as the source of a skopeo command. */
  public List<String> listSkopeoArguments(String tlsOption) {
    // skopeo refuses a name with both a tag and a digest.
    String name =
        "docker://" + (sha256.isEmpty() ? this : new ImageReference(repository, "", sha256));
    // As in Docker, a registry on loopback may use plain HTTP.
    return LOOPBACK_REGISTRY.matcher(repository).lookingAt()
        ? List.of(tlsOption + "=false", name)
        : List.of(name);
  }

  @Override
  public String toString() {
    return repository
        + (tag.isEmpty() ? "" : ":" + tag)
        + (sha256.isEmpty() ? "" : "@sha256:" + sha256);
  }
}
