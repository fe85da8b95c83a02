package dev.tiller.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Where {@code tiller login} keeps its tokens. */
public final class SavedLogins {
  private SavedLogins() {}

  /** Each set of servers has its own file, so that no other cluster is sent the token. */
  public static Path getTokenFile(String addresses) {
    String servers =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(addresses)
            .sorted()
            .collect(Collectors.joining(","));
    String directory = Strings.nullToEmpty(System.getenv("XDG_CONFIG_HOME"));
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return (directory.isEmpty() ? Path.of(home, ".config") : Path.of(directory))
        .resolve("tiller", "tokens", Hashing.sha256().hashString(servers, UTF_8).toString());
  }
}
