package dev.tiller.cli.nomad;

import static java.util.Map.entry;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.cli.nomad.syntax.Block.UnreadMember;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Reports whatever no converter has read. Only the constructs listed here are harmless. */
final class UnreadConstructs {
  private static final Map<String, String> HARMLESS_REASONS = new HashMap<>();
  private static final Map<String, String> ADVICE = new HashMap<>();

  /** By block type, the attributes whose default in Nomad is false, 0 or an empty object. */
  private static final Map<String, Set<String>> ZERO_DEFAULTS =
      Map.ofEntries(
          entry("job", Set.of("all_at_once", "stop", "dispatched")),
          entry("group", Set.of("prevent_reschedule_on_lost", "stop_after_client_disconnect")),
          entry("disconnect", Set.of("stop_on_client_after")),
          entry("lifecycle", Set.of("sidecar")),
          entry("resources", Set.of("iops", "disk", "disk_mb", "secrets", "secrets_mb")),
          entry("network", Set.of("mbits")),
          entry("port", Set.of("ignore_collision")),
          entry(
              "service", Set.of("enable_tag_override", "meta", "canary_meta", "tagged_addresses")),
          entry(
              "check",
              Set.of(
                  "expose",
                  "tls_skip_verify",
                  "grpc_use_tls",
                  "success_before_passing",
                  "failures_before_warning")),
          entry("check_restart", Set.of("ignore_warnings")),
          entry(
              "template", Set.of("err_missing_key", "error_on_missing_key", "vault_grace", "once")),
          entry("restart", Set.of("render_templates")),
          entry("artifact", Set.of("chown", "insecure", "getter_insecure", "headers")),
          entry("volume", Set.of("sticky", "read_only", "per_alloc")),
          entry("spread", Set.of("weight")),
          entry(
              "config",
              Set.of(
                  "privileged",
                  "force_pull",
                  "tty",
                  "interactive",
                  "init",
                  "readonly_rootfs",
                  "auth_soft_fail",
                  "advertise_ipv6_address",
                  "shm_size",
                  "pids_limit",
                  "oom_score_adj",
                  "labels",
                  "sysctl",
                  "ulimit",
                  "storage_opt")));

  static {
    addHarmless("a Tiller cluster is one region", "job.region");
    addHarmless("it changes only Nomad's web UI", "job.ui");
    addHarmless("use `gang: true` to place a job's tasks together", "job.all_at_once");
    addHarmless("use `tiller job scale`", "group.scaling", "task.scaling");
    addHarmless("use `tiller task exec`", "task.action");
    addHarmless("all commands restart together, by the main task's policy", "task.restart");
    addHarmless(
        "the worker keeps each task's output, for `tiller task logs`",
        "task.logs",
        "config.logging");
    addHarmless("Tiller does not reserve bandwidth", "network.mbits");
    addHarmless("Nomad ignores it too", "resources.iops", "resources.disk");
    addHarmless("ports listen on the worker's --address", "port.host_network");
    addHarmless(
        "the host name is the worker's, or tiller-JOB-SLOT", "config.hostname", "network.hostname");
    addHarmless(
        "a submission looks up the tag's digest, and workers cache images",
        "config.force_pull",
        "config.image_pull_timeout");
    addHarmless(
        "Tiller runs no Docker daemon to read it", "config.labels", "config.auth_soft_fail");
    addHarmless("a task has no terminal or input", "config.tty", "config.interactive");
    addHarmless("the program is PID 1", "config.init");
    addHarmless("the root file system is a writable copy", "config.readonly_rootfs");
    addHarmless("the task has the worker's limits", "config.ulimit");
    addHarmless(
        "Tiller's discovery lists each healthy task's address and ports",
        "service.provider",
        "service.address_mode",
        "service.task",
        "service.meta",
        "service.enable_tag_override",
        "service.on_update",
        "service.canary_tags",
        "service.canary_meta",
        "service.cluster",
        "service.kind",
        "service.weights",
        "service.tagged_addresses",
        "service.identity",
        "check.notes",
        "check.address_mode",
        "check.initial_status",
        "check.on_update",
        "check.task",
        "check.success_before_passing",
        "check.failures_before_warning",
        "check_restart.ignore_warnings");
    addHarmless(
        "a rollout waits for health, up to update.progress_deadline",
        "update.stagger",
        "update.healthy_deadline",
        "update.health_check");
    addHarmless(
        "a drain uses the job's health check and update.min_healthy",
        "migrate.health_check",
        "migrate.min_healthy_time",
        "migrate.healthy_deadline");
    addHarmless(
        "failures count consecutively, and the delay doubles up to restart.max_delay",
        "restart.interval",
        "restart.render_templates",
        "reschedule.interval",
        "reschedule.delay",
        "reschedule.delay_function");
    addHarmless(
        "the servers render templates, and space their updates",
        "template.splay",
        "template.wait",
        "template.error_on_missing_key",
        "template.err_missing_key",
        "template.vault_grace");
    addHarmless("the task's user owns its files", "template.uid", "template.gid", "artifact.chown");
    addHarmless("a spread is even, and there is one", "spread.weight", "spread.target");
    addHarmless("/dev/shm is limited only by the task's memory", "config.shm_size");
    addHarmless("Tiller runs no image's HEALTHCHECK", "config.healthchecks");
    addHarmless("no task mounts it", "group.volume");
    addHarmless(
        "any number of tasks may mount a host volume, as a file system",
        "volume.access_mode",
        "volume.attachment_mode");
    addHarmless("templates and discovery need no Consul", "group.consul", "task.consul");
    addHarmless("a task's lease decides when it stops and is replaced", "disconnect.reconcile");
    addAdvice(
        "store the values with `tiller secret put`", "job.vault", "group.vault", "task.vault");
    addAdvice("Tiller has no service mesh", "service.connect");
    addAdvice("containers are unprivileged; see cap_add", "config.privileged");
    addAdvice(
        "a container starts in its image's directory; use a script that changes it",
        "config.work_dir");
    addAdvice("pass the data as a parameter", "task.dispatch_payload");
    addAdvice(
        "containers use the worker's resolver",
        "network.dns",
        "config.dns_servers",
        "config.dns_search_domains",
        "config.dns_options",
        "config.extra_hosts");
  }

  private UnreadConstructs() {}

  private static void addHarmless(String reason, String... paths) {
    for (String path : paths) {
      HARMLESS_REASONS.put(path, reason);
    }
  }

  private static void addAdvice(String advice, String... paths) {
    for (String path : paths) {
      ADVICE.put(path, advice);
    }
  }

  static void reportMembers(Block root, Findings findings) {
    for (UnreadMember member : root.listUnreadMembers()) {
      if (member.isZero()
          && ZERO_DEFAULTS.getOrDefault(member.parentType(), Set.of()).contains(member.name())) {
        continue;
      }
      String path = member.parentType() + "." + member.name();
      String reason = HARMLESS_REASONS.get(path);
      if (reason != null) {
        findings.addNote(member.line(), "%s is omitted: %s", path, reason);
      } else {
        findings.addUnsupported(
            member.line(), "%s: %s", path, ADVICE.getOrDefault(path, "Tiller has no equivalent"));
      }
    }
  }
}
