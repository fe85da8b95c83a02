package dev.tiller.bench.replay;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network namespace for one run, in which the kernel can drop a server's packets. The replayer
 * starts itself again in it, so that all processes still use loopback. Each server runs under a
 * group id of its own, by which nftables recognizes its sockets.
 */
public final class PrivateNetwork {
  private static final Logger logger = LoggerFactory.getLogger(PrivateNetwork.class);
  private static final String PARENT_PROPERTY = "tiller.bench.parentNetwork";
  private static final int FIRST_GROUP_ID = 61_000;
  private static final int LOSS_PERCENT = 15;
  private static final Pattern DROP_COUNT = Pattern.compile("counter packets (\\d+)");

  private PrivateNetwork() {}

  public static boolean isPacketLoss(Trace.Line line) {
    return line.event() instanceof TraceEvent.Fault fault && fault.kind() == FaultKind.PACKET_LOSS;
  }

  /** Whether {@link #runCommand} started this process. No rule is added in any other namespace. */
  static boolean isActive() throws IOException {
    String parent = System.getProperty(PARENT_PROPERTY);
    return parent != null && !parent.equals(readNamespaceId());
  }

  /** Whether the run needs a namespace that it does not have yet, and may create one. */
  public static boolean shouldCreate(Trace trace, ReplayOptions options)
      throws IOException, InterruptedException {
    if (isActive()
        || options.clusterDirectory != null
        || options.withoutServerFaults
        || trace.lines().stream().noneMatch(PrivateNetwork::isPacketLoss)) {
      return false;
    }
    try {
      runTool("unshare", "--net", "nft", "list", "tables");
      return true;
    } catch (IOException e) {
      logger.warn("packet_loss is skipped, as it needs root and nftables: {}", e.getMessage());
      return false;
    }
  }

  /**
   * Runs {@code mainClass} with this JVM's flags in a new namespace, and returns its exit status.
   */
  public static int runCommand(Class<?> mainClass, String[] arguments, Writer output)
      throws IOException, InterruptedException {
    List<String> jvmFlags =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvmFlags.add("-D%s=%s".formatted(PARENT_PROPERTY, readNamespaceId()));
    Process process =
        JavaCommand.of(JvmProfile.FLEET, mainClass.getName(), arguments)
            .withExtraJvmFlags(jvmFlags)
            .withCommandPrefix(
                List.of(
                    "setpriv",
                    "--pdeathsig",
                    "TERM",
                    "unshare",
                    "--net",
                    "sh",
                    "-c",
                    "ip link set lo up && exec \"$@\"",
                    "sh"))
            .createProcessBuilder()
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    process.inputReader(UTF_8).transferTo(output);
    return process.waitFor();
  }

  static List<String> createServerPrefix(int serverId) throws IOException {
    return isActive()
        ? List.of("setpriv", "--regid=" + (FIRST_GROUP_ID + serverId), "--clear-groups")
        : List.of();
  }

  /** Packets are dropped on receipt, because TCP learns of a drop on output and sends again. */
  static void beginLoss(int serverId) throws IOException, InterruptedException {
    checkState(isActive(), "packet_loss needs a network namespace of its own");
    runTool(
        "nft",
        """
        table inet loss%1$d {
          chain sent { type filter hook output priority 0; meta skgid %2$d meta mark set %1$d; };
          chain received {
            type filter hook input priority 0;
            meta mark %1$d numgen random mod 100 lt %3$d counter drop;
          };
        }
        """
            .formatted(serverId, FIRST_GROUP_ID + serverId, LOSS_PERCENT));
  }

  /** Returns how many packets were dropped. */
  static long endLoss(int serverId) throws IOException, InterruptedException {
    String table = "table inet loss" + serverId;
    Matcher count = DROP_COUNT.matcher(runTool("nft", "list " + table));
    runTool("nft", "delete " + table);
    return count.find() ? Long.parseLong(count.group(1)) : 0;
  }

  private static String readNamespaceId() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }

  @CanIgnoreReturnValue
  private static String runTool(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader(UTF_8).readAllAsString();
    if (process.waitFor() != 0) {
      throw new IOException("%s failed: %s".formatted(String.join(" ", command), output.strip()));
    }
    return output;
  }
}
