package dev.tiller.bench.replay;

import static java.net.HttpURLConnection.HTTP_OK;

import dev.tiller.bench.history.History;
import dev.tiller.bench.report.ReaderSample;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Repeats expensive reads against each server. It uses plain HTTP requests, because the Java client
 * would hide a 429 and the time of the first byte.
 */
final class ReaderLoops {
  private static final List<String> LIST_PATHS =
      List.of("/v1/tasks?namespace=*&", "/v1/jobs?namespace=*&", "/v1/workers?");
  private static final TraceJob PLANNED_JOB =
      TraceJob.builder("planned", 5, 8).count(100_000).build();

  private static final long RETRY_DELAY_US = 250_000;
  private static final long SCRAPE_INTERVAL_US = 1_000_000;

  private final ClientConfig config;
  private final RunClock clock;
  private final Consumer<ReaderSample> samples;

  ReaderLoops(ClientConfig config, RunClock clock, Consumer<ReaderSample> samples) {
    this.config = config;
    this.clock = clock;
    this.samples = samples;
  }

  /** Returns when every loop has ended. */
  void runLoops(TraceEvent.Readers readers, long startUs) throws IOException, InterruptedException {
    List<HttpRequest> requests = new ArrayList<>();
    for (URI server : config.servers()) {
      for (int index = 0; index < readers.loops(); index++) {
        requests.add(createRequest(server, readers.kind(), index));
      }
    }
    try (HttpClient client = PlainHttp.createClient(config)) {
      Concurrently.forEach(
          requests,
          request -> runLoop(client, request, readers, startUs + readers.durationMs() * 1_000));
    }
  }

  private void runLoop(
      HttpClient client, HttpRequest request, TraceEvent.Readers readers, long endUs)
      throws InterruptedException {
    do {
      ReaderSample sample = sendRequest(client, request, readers);
      samples.accept(sample);
      if (readers.kind() == TraceEvent.ReaderKind.METRICS) {
        clock.sleepUntil(sample.sendUs() + SCRAPE_INTERVAL_US);
      } else if (sample.status() != HTTP_OK) {
        clock.sleepUntil(sample.endUs() + RETRY_DELAY_US);
      }
    } while (clock.readMicros() < endUs);
  }

  private ReaderSample sendRequest(
      HttpClient client, HttpRequest request, TraceEvent.Readers readers)
      throws InterruptedException {
    long sendUs = clock.readMicros();
    var firstByteUs = new AtomicLong(History.NEVER);
    int status;
    try {
      status =
          client
              .send(
                  request,
                  _ -> {
                    firstByteUs.set(clock.readMicros());
                    return HttpResponse.BodySubscribers.discarding();
                  })
              .statusCode();
    } catch (IOException _) {
      status = 0;
    }
    long endUs = clock.readMicros();
    return new ReaderSample(
        readers,
        request.uri().resolve("/"),
        status,
        sendUs,
        Math.min(firstByteUs.get(), endUs),
        endUs);
  }

  private HttpRequest createRequest(URI server, TraceEvent.ReaderKind kind, int loopIndex) {
    String target =
        switch (kind) {
          case LIST -> LIST_PATHS.get(loopIndex % LIST_PATHS.size()) + "limit=" + Api.MAX_PAGE_SIZE;
          case PLAN -> "/v1/jobs/" + PLANNED_JOB.id() + "/plan?namespace=" + config.namespace();
          case DISCOVERY -> "/v1/discovery/prometheus?namespace=*";
          case METRICS -> "/metrics";
        };
    var request = PlainHttp.createRequest(config, server.resolve(target));
    if (kind == TraceEvent.ReaderKind.PLAN) {
      request.POST(PlainHttp.encodeBody(JobDefinitions.defineJob(PLANNED_JOB)));
    }
    return request.build();
  }
}
