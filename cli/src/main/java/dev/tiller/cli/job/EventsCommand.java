package dev.tiller.cli.job;

import static java.util.Objects.requireNonNull;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.model.Event;
import dev.tiller.client.model.EventPage;
import dev.tiller.core.model.Namespaces;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tiller events}. */
@Command(name = "events", description = "Print recent events; with --json, one object per line.")
public final class EventsCommand implements Runnable {
  private static final Duration LONG_POLL_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing new events.")
  boolean follow;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Resume after the event with this cursor.")
  @Nullable String cursor;

  @Option(names = "--job", paramLabel = "JOB", description = "Only this job's events.")
  @Nullable String job;

  @Option(names = "--worker", paramLabel = "WORKER", description = "Only this worker's events.")
  @Nullable String worker;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    boolean resuming = cursor != null;
    EventPage page;
    do {
      ApiRequest<EventPage> request =
          Api.readEvents(cursor, job, worker, follow ? LONG_POLL_TIMEOUT : Duration.ZERO);
      page =
          client.execute(
              cursor == null ? request : request.withPage(Api.MAX_BUFFERED_PAGE_SIZE, null));
      page.events().forEach(event -> output.printMessage(event, describeEvent(event)));
      cursor = page.cursor();
    } while (follow || (resuming && page.events().size() == Api.MAX_BUFFERED_PAGE_SIZE));
  }

  private static String describeEvent(Event event) {
    return "%s  %-18s %s%s%s%s%s"
        .formatted(
            Formats.formatValue(event.time()),
            event.type(),
            event.job() == null
                ? ""
                : "job="
                    + Namespaces.qualifyName(requireNonNull(event.namespace()), event.job())
                    + " ",
            event.release() == null
                ? ""
                : "release="
                    + Namespaces.qualifyName(requireNonNull(event.namespace()), event.release())
                    + " ",
            event.taskId() == null ? "" : "task=" + event.taskId() + " ",
            event.worker() == null ? "" : "worker=" + event.worker() + " ",
            event.message());
  }
}
