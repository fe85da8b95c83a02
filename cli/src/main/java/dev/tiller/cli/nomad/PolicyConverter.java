package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.server.jobspec.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** Converts when a group's tasks start, restart, stop and update. */
record PolicyConverter(NomadGroup group, ObjectNode output, Findings findings) {
  private static final long DEFAULT_MAX_LEASE_MILLIS = 5 * Units.MINUTE;
  private static final long NOMAD_KILL_TIMEOUT_MILLIS = 5 * Units.SECOND;
  private static final Map<String, String> CRON_ALIASES =
      Map.of(
          "@hourly", "0 * * * *",
          "@daily", "0 0 * * *",
          "@midnight", "0 0 * * *",
          "@weekly", "0 0 * * 0",
          "@monthly", "0 0 1 * *",
          "@yearly", "0 0 1 1 *",
          "@annually", "0 0 1 1 *");

  void convertPolicies() {
    group.job().listBlocks("periodic").forEach(this::convertSchedule);
    group.job().listBlocks("parameterized").forEach(this::convertParameters);
    // A later block is more specific.
    group.listBlocks("update").forEach(this::convertUpdate);
    reportZeroDuration(group.listBlocks("update"), "min_healthy_time");
    reportZeroDuration(group.listBlocks("update"), "progress_deadline");
    convertCanaries();
    for (Block migrate : group.listBlocks("migrate")) {
      if (migrate.getInteger("max_parallel", 1) > 1) {
        output.put("max_unavailable", migrate.getInteger("max_parallel", 1));
      }
    }
    convertRestarts();
    convertStops();
    convertLease();
    convertReplacement();
  }

  /** Copies a duration unless it is absent or 0. */
  static void copyDuration(Block block, String name, ObjectNode target, String field) {
    Long millis = block.findMillis(name);
    if (millis != null && millis > 0) {
      target.put(field, Units.formatDuration(millis));
    }
  }

  /** Reports if the last of {@code blocks} that has {@code name} sets it to 0. */
  private void reportZeroDuration(List<Block> blocks, String name) {
    for (Block block : blocks.reversed()) {
      Long millis = block.findMillis(name);
      if (millis != null) {
        if (millis == 0) {
          findings.addNote(block.getLine(name), "%s = 0 is omitted, so a longer one applies", name);
        }
        return;
      }
    }
  }

  private void convertUpdate(Block update) {
    if (group.isBatch()) {
      update.markRead();
      findings.addNote(update.getLine(), "update is omitted: a batch job has no rollouts");
      return;
    }
    ObjectNode policy = output.withObjectProperty("update");
    Integer maxParallel = update.findInteger("max_parallel");
    if (maxParallel != null) {
      policy.put("max_parallel", maxParallel);
    }
    copyDuration(update, "min_healthy_time", policy, "min_healthy");
    copyDuration(update, "progress_deadline", policy, "progress_deadline");
    for (String name : List.of("auto_revert", "auto_promote")) {
      if (update.findBoolean(name) != null) {
        policy.put(name, update.isTrue(name));
      }
    }
  }

  private void convertCanaries() {
    int canaryCount = 0;
    for (Block update : group.listBlocks("update")) {
      canaryCount = update.getInteger("canary", canaryCount);
    }
    if (canaryCount > 0 && !group.isBatch()) {
      ObjectNode policy = output.withObjectProperty("update");
      policy.put("canary", canaryCount);
      // Nomad's canaries run beside the old tasks.
      if (group.getNomadType().equals("service")
          && output.path("volumes").valueStream().noneMatch(volume -> volume.has("name"))) {
        policy.put("max_surge", canaryCount);
      }
    }
  }

  /** Nomad restarts a task in place, and then reschedules it. Tiller counts both as attempts. */
  private void convertRestarts() {
    List<Block> restarts = new ArrayList<>(group.group().listBlocks("restart"));
    restarts.addAll(group.getMainTask().listBlocks("restart"));
    List<Block> reschedules = group.listBlocks("reschedule");
    if (restarts.isEmpty() && reschedules.isEmpty() && !group.isBatch()) {
      return;
    }
    ObjectNode policy = output.withObjectProperty("restart");
    int restartCount = group.isBatch() ? 3 : 2;
    boolean restartsForEver = false;
    for (Block restart : restarts) {
      restartCount = restart.getInteger("attempts", restartCount);
      restartsForEver = restart.getText("mode", restartsForEver ? "delay" : "fail").equals("delay");
      copyDuration(restart, "delay", policy, "delay");
    }
    reportZeroDuration(restarts, "delay");
    int rescheduleCount = group.getNomadType().equals("batch") ? 1 : 0;
    boolean reschedulesForEver = !group.isBatch();
    for (Block reschedule : reschedules) {
      rescheduleCount = reschedule.getInteger("attempts", rescheduleCount);
      if (reschedule.findBoolean("unlimited") != null) {
        reschedulesForEver = reschedule.isTrue("unlimited");
      }
      copyDuration(reschedule, "max_delay", policy, "max_delay");
    }
    if (restartsForEver || reschedulesForEver) {
      policy.put("attempts", "unlimited");
    } else {
      policy.put("attempts", (restartCount + 1L) * (rescheduleCount + 1));
    }
    policy.put("attempts_per_worker", restartCount + 1L);
  }

  private void convertStops() {
    if (group.tasks().stream().anyMatch(task -> task.findMillis("kill_timeout") != null)) {
      long timeoutMillis = getLongestMillis("kill_timeout", NOMAD_KILL_TIMEOUT_MILLIS);
      output.put("stop_timeout", Units.formatDuration(timeoutMillis));
    }
    // A task's delay follows that of its group.
    long delayMillis =
        getMillis(group.group(), "shutdown_delay", 0) + getLongestMillis("shutdown_delay", 0);
    if (delayMillis > 0) {
      output.put("shutdown_delay", Units.formatDuration(delayMillis));
    }
    String signal = group.getMainTask().findText("kill_signal");
    if (signal != null) {
      output.put("stop_signal", signal);
    }
  }

  /** Returns the longest duration {@code name} of the tasks, and reports those that differ. */
  private long getLongestMillis(String name, long defaultMillis) {
    long longestMillis =
        group.tasks().stream()
            .mapToLong(task -> getMillis(task, name, defaultMillis))
            .max()
            .orElseThrow();
    for (Block task : group.tasks()) {
      if (getMillis(task, name, defaultMillis) != longestMillis) {
        findings.addNote(
            task.getLine(name),
            "%s: all commands have the longest, %s",
            name,
            Units.formatDuration(longestMillis));
      }
    }
    return longestMillis;
  }

  /** Nomad takes 0 for its default. */
  private static long getMillis(Block block, String name, long defaultMillis) {
    Long millis = block.findMillis(name);
    return millis == null || millis == 0 ? defaultMillis : millis;
  }

  private void convertLease() {
    Block disconnect = group.group().getBlock("disconnect");
    Long millis = disconnect.findMillis("lost_after");
    millis = millis != null ? millis : group.group().findMillis("max_client_disconnect");
    if (millis == null || millis == 0) {
      return;
    }
    output.put(
        "lease",
        Units.formatDuration(Math.clamp(millis, 20 * Units.SECOND, DEFAULT_MAX_LEASE_MILLIS)));
    findings.addNote(
        disconnect.getLine(),
        "a disconnected worker's tasks run for the lease, %s, and are replaced only after it",
        output.get("lease").asString());
  }

  /** Nomad replaces a lost task unless {@code replace} is false. */
  private void convertReplacement() {
    Block disconnect = group.group().getBlock("disconnect");
    if (!Boolean.FALSE.equals(disconnect.findBoolean("replace"))) {
      return;
    } else if (!group.isBatch()) {
      findings.addUnsupported(
          disconnect.getLine(),
          "disconnect.replace = false: Tiller replaces every lost task of a service");
      return;
    }
    output
        .withObjectProperty("restart")
        .put("at_most_once", true)
        .remove(List.of("attempts", "attempts_per_worker"));
    findings.addNote(
        disconnect.getLine(),
        "disconnect.replace = false became restart.at_most_once, so a task that fails is not repeated either");
  }

  private void convertSchedule(Block periodic) {
    List<String> expressions = new ArrayList<>(periodic.listTexts("crons"));
    expressions.addAll(periodic.listTexts("cron"));
    expressions.removeIf(String::isBlank);
    if (Boolean.FALSE.equals(periodic.findBoolean("enabled")) || expressions.isEmpty()) {
      periodic.markRead();
      output.withObjectProperty("parameters");
      findings.addNote(periodic.getLine(), "the schedule is disabled; use `tiller job dispatch`");
      return;
    }
    if (expressions.size() > 1) {
      findings.addUnsupported(
          periodic.getLine("crons"), "a job has one schedule, so only the first is kept");
    }
    ObjectNode schedule = output.withObjectProperty("schedule");
    schedule.put("cron", toFiveFields(expressions.getFirst().strip(), periodic.getLine()));
    schedule.put("time_zone", periodic.getText("time_zone", "UTC"));
    schedule.put("overlap", periodic.isTrue("prohibit_overlap") ? "skip" : "allow");
  }

  /** Nomad's sixth field is the year. With seven, the first is the second. */
  private String toFiveFields(String expression, int line) {
    List<String> fields =
        new ArrayList<>(
            List.of(
                CRON_ALIASES
                    .getOrDefault(expression, expression)
                    .replace('?', '*')
                    .split("\\s+", -1)));
    if (fields.size() == 7 && !fields.removeFirst().matches("0+")) {
      findings.addUnsupported(line, "the seconds of %s: a schedule has whole minutes", expression);
    }
    if (fields.size() == 6 && !fields.removeLast().equals("*")) {
      findings.addUnsupported(line, "the year of %s: a schedule repeats every year", expression);
    }
    if (fields.size() == 5) {
      // In Nomad, 6 ends a week, and a day field is unrestricted only if it is "*".
      fields.set(4, fields.get(4).replaceAll("(?<=^|,)([0-6]|[A-Za-z]+)/", "$1-6/"));
      if (!fields.get(2).equals("*") && !fields.get(4).equals("*")) {
        fields.set(2, fields.get(2).replace("*/", "1-31/"));
        fields.set(4, fields.get(4).replace("*/", "0-6/"));
      }
    }
    return String.join(" ", fields);
  }

  private void convertParameters(Block parameterized) {
    ObjectNode parameters = output.withObjectProperty("parameters");
    for (String kind : List.of("required", "optional")) {
      for (String key : parameterized.listTexts("meta_" + kind)) {
        String name = TaskVariables.toParameterName(key);
        findings.checkUniqueName(
            parameterized.getLine(), "parameter %s of %s".formatted(name, group.name()), key);
        parameters.withArrayProperty(kind).add(name);
      }
    }
    if (parameterized.getText("payload", "optional").equals("required")) {
      findings.addUnsupported(
          parameterized.getLine("payload"), "a payload: pass the data as a parameter");
    }
  }
}
