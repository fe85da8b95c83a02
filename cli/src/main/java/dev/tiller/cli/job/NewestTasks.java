package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.client.Api;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.TaskInfo;
import java.util.List;
import java.util.function.Predicate;

/** Reads a job's newest tasks, in most cases without reading all of them. */
final class NewestTasks {
  private static final int FIRST_PAGE_SIZE = 200;

  private NewestTasks() {}

  /**
   * Returns the newest tasks of {@code jobName}, by descending id. They include {@code matchCount}
   * that satisfy {@code condition}, or else all that do.
   */
  static Page<TaskInfo> readUntil(
      ClientOptions client, String jobName, int matchCount, Predicate<TaskInfo> condition) {
    var request = Api.listNewestJobTasks(jobName);
    Page<TaskInfo> page = client.execute(request.withPage(FIRST_PAGE_SIZE, null));
    if (page.nextPageToken() == null
        || page.items().stream().filter(condition).count() >= matchCount) {
      return page;
    }
    List<TaskInfo> tasks = client.listAll(request);
    return new Page<>(tasks, tasks.size(), null);
  }
}
