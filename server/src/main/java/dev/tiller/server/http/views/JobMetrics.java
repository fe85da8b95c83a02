package dev.tiller.server.http.views;

import com.google.common.collect.Comparators;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobSummary.TaskCounts;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.NamespaceUsage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Renders the Prometheus metrics of namespaces, and of a bounded number of jobs. The names of both
 * have no character that a label must escape.
 */
public final class JobMetrics {
  /** One job. A template's row sums its unfinished children, whose names never recur. */
  private static final class Row {
    final JobState job;
    long desiredCount;
    long startingCount;
    long runningCount;
    long healthyCount;
    long unknownCount;
    long failedCount;
    boolean hasProblem;

    Row(JobState job) {
      this.job = job;
    }

    void addTasks(ClusterState state, JobState source) {
      TaskCounts tasks = LeaseStates.countTasks(state, source);
      boolean active =
          !source.record().getStopped()
              && source.record().getFinishedAtMs() == 0
              && !JobSpecs.isTemplate(source.getSpec());
      desiredCount += active ? JobViews.getSlotCount(source) : 0;
      startingCount += tasks.starting();
      runningCount += tasks.running();
      healthyCount += tasks.healthy();
      unknownCount += tasks.unknown();
      failedCount += tasks.failed();
      hasProblem |=
          switch (JobViews.getStatus(source, tasks)) {
            case BLOCKED, CRASH_LOOPING, FAILED, QUARANTINED -> true;
            default -> tasks.failed() > 0 || tasks.unknown() > 0;
          };
    }

    boolean isWell() {
      return !hasProblem;
    }
  }

  /** Jobs with a problem go first. The rest of the order changes rarely, so that series last. */
  private static final Comparator<Row> IMPORTANCE =
      Comparator.comparing(Row::isWell)
          .thenComparingLong(row -> -row.desiredCount)
          .thenComparing(row -> row.job.name());

  private final StringBuilder text = new StringBuilder();

  private JobMetrics() {}

  public static String renderMetrics(
      ClusterState state, Predicate<String> isCovered, int jobLimit) {
    var metrics = new JobMetrics();
    metrics.addNamespaces(state, isCovered);
    Map<String, Row> rowsByName = new HashMap<>();
    for (JobState job : state.getJobs()) {
      String templateName = JobSpecs.findTemplateName(job.name());
      JobState template = templateName == null ? null : state.findVisibleJob(templateName);
      JobState owner = template == null ? job : template;
      if (job.isVisible()
          && (templateName == null || job.record().getFinishedAtMs() == 0)
          && isCovered.test(Namespaces.getNamespace(job.name()))) {
        rowsByName.computeIfAbsent(owner.name(), _ -> new Row(owner)).addTasks(state, job);
      }
    }
    List<Row> rows = rowsByName.values().stream().collect(Comparators.least(jobLimit, IMPORTANCE));
    metrics.addJobs(state, rows);
    metrics.addGauge(
        "job_metrics_omitted_jobs",
        "Jobs beyond job_limit, which have no series",
        List.of(rowsByName.size() - rows.size()),
        _ -> "",
        count -> count);
    return metrics.text.toString();
  }

  private void addJobs(ClusterState state, List<Row> rows) {
    Function<Row, String> labels = JobMetrics::formatLabels;
    addGauge(
        "job_status",
        "1 for the job's status",
        rows,
        row ->
            formatLabels(row)
                + ",status=\""
                + ApiJson.formatEnum(JobViews.getStatus(state, row.job))
                + '"',
        _ -> 1);
    addGauge(
        "job_version", "The job's version", rows, labels, row -> row.job.record().getVersion());
    addGauge(
        "job_desired_tasks",
        "The slots of an unfinished job",
        rows,
        labels,
        row -> row.desiredCount);
    addGauge(
        "job_starting_tasks",
        "Tasks that are placed but not started",
        rows,
        labels,
        row -> row.startingCount);
    addGauge("job_running_tasks", "Tasks that run", rows, labels, row -> row.runningCount);
    addGauge(
        "job_healthy_tasks",
        "Tasks that run and are healthy",
        rows,
        labels,
        row -> row.healthyCount);
    addGauge(
        "job_unknown_tasks",
        "Tasks that were starting or running when their worker stopped renewing their lease",
        rows,
        labels,
        row -> row.unknownCount);
    addGauge(
        "job_failed_tasks",
        "Slots whose last task failed and has no successor",
        rows,
        labels,
        row -> row.failedCount);
  }

  private void addNamespaces(ClusterState state, Predicate<String> isCovered) {
    List<Namespace> rows =
        state.getNamespaces().listNamespaces().stream()
            .filter(row -> isCovered.test(row.getName()))
            .toList();
    Function<Namespace, String> labels = row -> "namespace=\"" + row.getName() + '"';
    Function<Namespace, NamespaceUsage> usage =
        row -> state.getNamespaces().getUsage(row.getName());
    int workerCount = state.getWorkers().size();
    addGauge(
        "namespace_jobs", "The namespace's jobs", rows, labels, row -> usage.apply(row).jobCount());
    addGauge(
        "namespace_usage_cpu_cores",
        "What counts against the CPU quota",
        rows,
        labels,
        row -> usage.apply(row).getTotalCpuMillis(workerCount) / 1e3);
    addGauge(
        "namespace_usage_memory_bytes",
        "What counts against the memory quota",
        rows,
        labels,
        row -> usage.apply(row).getTotalMemoryMib(workerCount) << 20);
    addGauge(
        "namespace_quota_cpu_cores",
        "The CPU quota, if there is one",
        rows,
        labels,
        row -> row.hasQuotaCpuMillis() ? row.getQuotaCpuMillis() / 1e3 : null);
    addGauge(
        "namespace_quota_memory_bytes",
        "The memory quota, if there is one",
        rows,
        labels,
        row -> row.hasQuotaMemoryMib() ? row.getQuotaMemoryMib() << 20 : null);
  }

  private <T> void addGauge(
      String name,
      String description,
      List<T> rows,
      Function<T, String> getLabels,
      Function<T, @Nullable Number> getValue) {
    text.append("# HELP tiller_%s %s\n# TYPE tiller_%s gauge\n".formatted(name, description, name));
    for (T row : rows) {
      Number value = getValue.apply(row);
      String labels = getLabels.apply(row);
      if (value != null) {
        text.append("tiller_").append(name).append(labels.isEmpty() ? "" : '{' + labels + '}');
        text.append(' ').append(value).append('\n');
      }
    }
  }

  /** Prometheus reserves the label "job" for the scrape's own. */
  private static String formatLabels(Row row) {
    String name = row.job.name();
    return "namespace=\""
        + Namespaces.getNamespace(name)
        + "\",job_name=\""
        + Namespaces.getLocalName(name)
        + '"';
  }
}
