package dev.tiller.server.http;

import com.google.common.io.Files;
import dev.tiller.server.http.messages.Content;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The web UI's files, from the class path. They hold no data, so they need no token. */
final class UiFiles {
  private static final Pattern FILE_PATH = Pattern.compile("/ui(/[A-Za-z0-9_-]+){1,4}\\.[a-z]+");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "svg",
          "image/svg+xml");
  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'",
          "cache-control",
          "no-cache");

  private final Map<String, Content> filesByPath = new ConcurrentHashMap<>();

  /** Serves "/ui/NAME" from the resource of that name, and "/" and "/ui/" from index.html. */
  @Nullable Content findFile(String path) {
    String resource =
        path.equals("/") || path.equals("/ui") || path.equals("/ui/") ? "/ui/index.html" : path;
    return FILE_PATH.matcher(resource).matches()
        ? filesByPath.computeIfAbsent(resource, UiFiles::readFile)
        : null;
  }

  private static @Nullable Content readFile(String resource) {
    String mediaType = MEDIA_TYPES.get(Files.getFileExtension(resource));
    try (InputStream input = UiFiles.class.getResourceAsStream(resource)) {
      return input == null || mediaType == null
          ? null
          : new Content(mediaType, input.readAllBytes(), HEADERS);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read resource=" + resource, failure);
    }
  }
}
