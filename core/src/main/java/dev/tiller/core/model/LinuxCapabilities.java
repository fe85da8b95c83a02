package dev.tiller.core.model;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The capabilities of a container's processes, named in upper case and without "CAP_". */
public final class LinuxCapabilities {
  /** In {@code cap_drop}, this stands for all of {@link #DEFAULTS}. */
  public static final String ALL = "ALL";

  /**
   * The defaults of Docker. Some have no effect inside a user namespace, but the kernel refuses to
   * run a program with a file capability that is not among them.
   */
  public static final List<String> DEFAULTS =
      splitNames(
          """
          AUDIT_WRITE CHOWN DAC_OVERRIDE FOWNER FSETID KILL MKNOD NET_BIND_SERVICE NET_RAW SETFCAP
          SETGID SETPCAP SETUID SYS_CHROOT
          """);

  private static final List<String> OTHERS =
      splitNames(
          """
          AUDIT_CONTROL AUDIT_READ BLOCK_SUSPEND BPF CHECKPOINT_RESTORE DAC_READ_SEARCH IPC_LOCK
          IPC_OWNER LEASE LINUX_IMMUTABLE MAC_ADMIN MAC_OVERRIDE NET_ADMIN NET_BROADCAST PERFMON
          SYSLOG SYS_ADMIN SYS_BOOT SYS_MODULE SYS_NICE SYS_PACCT SYS_PTRACE SYS_RAWIO SYS_RESOURCE
          SYS_TIME SYS_TTY_CONFIG WAKE_ALARM
          """);

  private LinuxCapabilities() {}

  /** Returns the name of {@code text}, such as "cap_sys_ptrace", or null if Linux has no such. */
  public static @Nullable String findName(String text) {
    String name = Ascii.toUpperCase(text).replaceFirst("^CAP_", "");
    return DEFAULTS.contains(name) || OTHERS.contains(name) ? name : null;
  }

  /** Returns the capabilities of {@code task} that a worker must allow. */
  public static List<String> listRestricted(TaskTemplate task) {
    return task.getCapAddCount() == 0
        ? List.of()
        : task.getCapAddList().stream().filter(name -> !DEFAULTS.contains(name)).toList();
  }

  /** Returns the bounding set of the commands that run in the image of {@code task}. */
  public static Set<String> computeBoundingSet(TaskTemplate task) {
    Set<String> names = new TreeSet<>(task.getCapDropList().contains(ALL) ? List.of() : DEFAULTS);
    task.getCapDropList().forEach(names::remove);
    names.addAll(task.getCapAddList());
    return names;
  }

  private static List<String> splitNames(String text) {
    return Splitter.onPattern("\\s").omitEmptyStrings().splitToList(text);
  }
}
