package dev.tiller.cli.dev;

import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The command line of a child JVM that has this JVM's executable and class path.
 *
 * @param commandPrefix a wrapper such as {@code taskset -c 0-3}, or empty
 * @param extraJvmFlags placed after the flags of {@code profile}, which they override
 */
public record JavaCommand(
    List<String> commandPrefix,
    JvmProfile profile,
    List<String> extraJvmFlags,
    String mainClass,
    List<String> arguments) {

  /** Ends a child process even if this process gets SIGKILL. */
  static final List<String> PARENT_DEATH_PREFIX = List.of("setpriv", "--pdeathsig", "TERM");

  /** As in {@code conf/server.options}. */
  private static final double SERVER_HEAP_PERCENT = 75;

  public static JavaCommand of(JvmProfile profile, String mainClass, String... arguments) {
    return new JavaCommand(List.of(), profile, List.of(), mainClass, List.of(arguments));
  }

  /** Returns the command that runs {@code tiller} with {@code arguments}. */
  public static JavaCommand ofTiller(JvmProfile profile, String... arguments) {
    return of(profile, "dev.tiller.cli.TillerCommand", arguments);
  }

  public JavaCommand withCommandPrefix(List<String> prefix) {
    return new JavaCommand(prefix, profile, extraJvmFlags, mainClass, arguments);
  }

  public JavaCommand withExtraJvmFlags(List<String> flags) {
    return new JavaCommand(commandPrefix, profile, flags, mainClass, arguments);
  }

  /** Divides the heap's share of the machine's memory among {@code serverCount} servers. */
  public JavaCommand shareMemory(int serverCount) {
    String flag = "-XX:MaxRAMPercentage=" + SERVER_HEAP_PERCENT / serverCount;
    return withExtraJvmFlags(Stream.concat(Stream.of(flag), extraJvmFlags.stream()).toList());
  }

  public JavaCommand appendArguments(List<String> moreArguments) {
    var allArguments = ImmutableList.<String>builder().addAll(arguments).addAll(moreArguments);
    return new JavaCommand(commandPrefix, profile, extraJvmFlags, mainClass, allArguments.build());
  }

  public ProcessBuilder createProcessBuilder() {
    return new ProcessBuilder(
        ImmutableList.<String>builder()
            .addAll(commandPrefix)
            .add(Path.of(System.getProperty("java.home"), "bin", "java").toString())
            .addAll(profile.readFlags())
            .addAll(profile == JvmProfile.SERVER ? ServerCache.getJvmFlags() : List.of())
            .add("-Djava.library.path=" + System.getProperty("java.library.path"))
            .addAll(extraJvmFlags)
            .add("-cp", System.getProperty("java.class.path"), mainClass)
            .addAll(arguments)
            .build());
  }
}
