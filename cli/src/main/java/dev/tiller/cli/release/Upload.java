package dev.tiller.cli.release;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tiller.cli.release.JobDirectory.LocalJob;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.UploadRequest;
import dev.tiller.client.model.UploadRequest.PrunedJob;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import dev.tiller.client.model.UploadResponse.CheckedJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Sends the changes of one apply in bounded parts, a few at a time. No job changes meanwhile. */
final class Upload implements AutoCloseable {
  private static final int MAX_JOBS_PER_PART = 500;
  private static final int MAX_PART_BYTES = 512 << 10;
  private static final int MAX_PARALLEL_PARTS = 8;

  /**
   * A server runs 48 lookups at a time, and must finish those of all parts within their timeout.
   */
  private static final int MAX_IMAGES_PER_PART = 32;

  /** The flags of the command that concern every part. */
  record Options(boolean takesOwnership, boolean keepsDigests, boolean listsChanges) {}

  /** The jobs of one request. */
  static final class Part {
    private final List<LocalJob> jobs = new ArrayList<>();
    private final Set<String> images = new HashSet<>();
    private int byteCount;

    boolean hasRoomFor(LocalJob job) {
      return jobs.size() < MAX_JOBS_PER_PART
          && images.size() < MAX_IMAGES_PER_PART
          && byteCount + job.jsonBytes() <= MAX_PART_BYTES;
    }

    void addJob(LocalJob job) {
      jobs.add(job);
      Optional.ofNullable(Objects.requireNonNull(job.upload()).definition())
          .map(JobDefinition::image)
          .ifPresent(images::add);
      byteCount += job.jsonBytes();
    }
  }

  private record SentPart(List<LocalJob> jobs, CompletableFuture<List<CheckedJob>> results) {}

  private final ClientOptions client;
  private final String releaseName;
  private final Options options;
  private final String id = UUID.randomUUID().toString();
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_PARTS);
  private final AtomicBoolean isCancelled = new AtomicBoolean();
  private final List<SentPart> sentParts = new ArrayList<>();
  private Part part = new Part();
  private int partCount;
  private volatile boolean isStored;

  Upload(ClientOptions client, String releaseName, Options options) {
    this.client = client;
    this.releaseName = releaseName;
    this.options = options;
  }

  String getId() {
    return id;
  }

  /** Sends the job once its part is full. Thread-safe. */
  synchronized void addJob(LocalJob job) {
    if (!part.hasRoomFor(job)) {
      sendJobs();
    }
    part.addJob(job);
  }

  /**
   * Returns the server's check of each of {@code jobs}, which have been added, and then of each of
   * {@code pruned}.
   */
  List<CheckedJob> finishUpload(List<LocalJob> jobs, List<OwnedJob> pruned) {
    sendJobs();
    List<CompletableFuture<List<CheckedJob>>> pruneResults = new ArrayList<>();
    for (List<OwnedJob> group : Lists.partition(pruned, MAX_JOBS_PER_PART)) {
      List<PrunedJob> names =
          group.stream().map(job -> new PrunedJob(job.name(), job.namespace())).toList();
      pruneResults.add(startPart(new UploadRequest(id, null, names, null, null)));
    }
    executor.close();
    Map<String, CheckedJob> resultsByName = HashMap.newHashMap(jobs.size());
    for (SentPart sent : sentParts) {
      Streams.forEachPair(
          sent.jobs().stream().map(LocalJob::name),
          sent.results().join().stream(),
          resultsByName::put);
    }
    List<CheckedJob> pruneChecks =
        pruneResults.stream().flatMap(result -> result.join().stream()).toList();
    return Stream.concat(
            jobs.stream().map(job -> Objects.requireNonNull(resultsByName.get(job.name()))),
            pruneChecks.stream())
        .toList();
  }

  private synchronized void sendJobs() {
    if (!part.jobs.isEmpty()) {
      List<UploadedJob> uploads =
          Lists.transform(part.jobs, job -> Objects.requireNonNull(job.upload()));
      var request =
          new UploadRequest(id, uploads, null, options.takesOwnership, options.listsChanges);
      sentParts.add(new SentPart(part.jobs, startPart(request)));
      part = new Part();
    }
  }

  private synchronized CompletableFuture<List<CheckedJob>> startPart(UploadRequest request) {
    isStored = true;
    client.setShutdownAction(this::discardUpload);
    String key = id + "-" + partCount++;
    return CompletableFuture.supplyAsync(
            () -> isCancelled.get() ? List.<CheckedJob>of() : sendPart(request, key), executor)
        .whenComplete((_, failure) -> isCancelled.compareAndSet(false, failure != null));
  }

  private List<CheckedJob> sendPart(UploadRequest part, String idempotencyKey) {
    try {
      return client
          .getClient()
          .execute(
              ReleaseApi.uploadChanges(releaseName, part)
                  .withKeepDigests(options.keepsDigests)
                  .withIdempotencyKey(idempotencyKey))
          .results();
    } catch (TillerException failure) {
      // Whatever became of this part, nothing applies it.
      throw new CommandException(failure.getMessage() + "; nothing was changed");
    }
  }

  /** The release has taken the upload, so {@link #close} leaves it. */
  void markApplied() {
    isStored = false;
  }

  /** Waits for the parts that are being sent, which would otherwise create the upload again. */
  @Override
  public void close() {
    isCancelled.set(true);
    executor.close();
    discardUpload();
  }

  /** Frees the servers' memory early. An upload expires by itself, so a failure is ignored. */
  private void discardUpload() {
    if (isStored) {
      isStored = false;
      client
          .getClient()
          .executeAsync(ReleaseApi.discardUpload(releaseName, id))
          .handle((_, _) -> true)
          .completeOnTimeout(false, 2, TimeUnit.SECONDS)
          .join();
    }
  }
}
