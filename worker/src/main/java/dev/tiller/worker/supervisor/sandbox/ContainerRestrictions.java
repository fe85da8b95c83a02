package dev.tiller.worker.supervisor.sandbox;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tiller.core.model.LinuxCapabilities;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.TaskCommand;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** The capabilities, system calls and kernel files that a container cannot use. */
final class ContainerRestrictions {
  private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private static final String MASKED_PATHS =
      """
      /proc/acpi /proc/asound /proc/kcore /proc/keys /proc/latency_stats /proc/sched_debug
      /proc/scsi /proc/timer_list /sys/devices/virtual/powercap /sys/firmware
      """;
  private static final String READ_ONLY_PATHS =
      "/proc/bus /proc/fs /proc/irq /proc/sys /proc/sysrq-trigger";

  /** These reach state that no namespace separates, or change the container's own isolation. */
  private static final String DENIED_CALLS =
      """
      acct add_key bpf delete_module finit_module fsconfig fsmount fsopen fspick init_module
      io_uring_enter io_uring_register io_uring_setup ioperm iopl kexec_file_load kexec_load keyctl
      mount mount_setattr move_mount open_by_handle_at open_tree perf_event_open pivot_root
      quotactl reboot request_key setns swapoff swapon syslog umount umount2 uselib userfaultfd
      """;

  /** The filter kills a process that uses an ABI other than these and the native one. */
  private static final Map<String, String> ABIS_BY_MACHINE =
      Map.of(
          "amd64", "SCMP_ARCH_X86_64 SCMP_ARCH_X86 SCMP_ARCH_X32",
          "aarch64", "SCMP_ARCH_AARCH64 SCMP_ARCH_ARM");

  private static final int CLONE_NEWUSER = 0x1000_0000;
  private static final int EPERM = 1;
  private static final int ENOSYS = 38;

  private ContainerRestrictions() {}

  /** {@code linux} is that section of an OCI runtime configuration. */
  static void addRestrictions(ObjectNode linux) {
    putWords(linux, "maskedPaths", MASKED_PATHS);
    putWords(linux, "readonlyPaths", READ_ONLY_PATHS);
    String machine = System.getProperty("os.arch");
    ObjectNode seccomp = linux.putObject("seccomp").put("defaultAction", "SCMP_ACT_ALLOW");
    putWords(seccomp, "architectures", ABIS_BY_MACHINE.getOrDefault(machine, ""));
    addRule(seccomp, DENIED_CALLS, EPERM);
    denyUserNamespace(seccomp, "unshare", 0);
    denyUserNamespace(seccomp, "clone", machine.equals("s390x") ? 1 : 0);
    // A filter cannot read the flags of clone3. After ENOSYS, the C library uses clone.
    addRule(seccomp, "clone3", ENOSYS);
  }

  /** {@code process} is that section of an OCI runtime configuration. */
  static void addCapabilities(
      ObjectNode process, TaskContext task, TaskCommand command, boolean isRoot)
      throws IOException {
    // Like its user, the job's capabilities are meant for its own image.
    TaskTemplate template =
        command.image().equals(task.getTemplate().getImage())
            ? task.getTemplate()
            : TaskTemplate.getDefaultInstance();
    for (String name : LinuxCapabilities.listRestricted(template)) {
      if (!task.settings().getAllowedCapabilitiesList().contains(name)) {
        throw new IOException("the worker has no --allow-capability=" + name);
      }
    }
    Set<String> bounding = LinuxCapabilities.computeBoundingSet(template);
    ObjectNode sets = process.putObject("capabilities");
    putCapabilities(sets, "bounding", bounding);
    // Another user keeps only ambient capabilities across an exec.
    for (String set :
        WORDS.split(isRoot ? "effective permitted" : "effective permitted inheritable ambient")) {
      putCapabilities(sets, set, isRoot ? bounding : template.getCapAddList());
    }
  }

  private static void putCapabilities(ObjectNode sets, String set, Collection<String> names) {
    names.stream().map(name -> "CAP_" + name).forEach(sets.putArray(set)::add);
  }

  private static void denyUserNamespace(ObjectNode seccomp, String call, int flagsIndex) {
    addRule(seccomp, call, EPERM)
        .putArray("args")
        .addObject()
        .put("index", flagsIndex)
        .put("op", "SCMP_CMP_MASKED_EQ")
        .put("value", CLONE_NEWUSER)
        .put("valueTwo", CLONE_NEWUSER);
  }

  private static ObjectNode addRule(ObjectNode seccomp, String calls, int errno) {
    ObjectNode rule = seccomp.withArrayProperty("syscalls").addObject();
    putWords(rule, "names", calls);
    return rule.put("action", "SCMP_ACT_ERRNO").put("errnoRet", errno);
  }

  private static void putWords(ObjectNode parent, String name, String words) {
    WORDS.split(words).forEach(parent.putArray(name)::add);
  }
}
