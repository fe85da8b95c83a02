package dev.tiller.cli.release;

import com.google.common.collect.Lists;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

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

  private final ClientOptions client;
  private final String releaseName;
  private final Options options;
  private final String id = UUID.randomUUID().toString();
  private volatile boolean isStored;

  Upload(ClientOptions client, String releaseName, Options options) {
    this.client = client;
    this.releaseName = releaseName;
    this.options = options;
  }

  String getId() {
    return id;
  }

  /** Returns the server's check of each of {@code jobs}, and then of each of {@code pruned}. */
  List<CheckedJob> sendChanges(List<LocalJob> jobs, List<OwnedJob> pruned) {
    List<UploadRequest> parts = new ArrayList<>();
    for (List<UploadedJob> group : groupJobs(jobs)) {
      parts.add(new UploadRequest(id, group, null, options.takesOwnership, options.listsChanges));
    }
    for (List<OwnedJob> group : Lists.partition(pruned, MAX_JOBS_PER_PART)) {
      List<PrunedJob> names =
          group.stream().map(job -> new PrunedJob(job.name(), job.namespace())).toList();
      parts.add(new UploadRequest(id, null, names, null, null));
    }
    isStored = !parts.isEmpty();
    client.setShutdownAction(this::close);
    var hasFailed = new AtomicBoolean();
    List<CompletableFuture<List<CheckedJob>>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_PARTS)) {
      for (UploadRequest part : parts) {
        String key = id + "-" + results.size();
        results.add(
            CompletableFuture.supplyAsync(
                    () -> hasFailed.get() ? List.<CheckedJob>of() : sendPart(part, key), executor)
                .whenComplete((_, failure) -> hasFailed.compareAndSet(false, failure != null)));
      }
    }
    return results.stream().flatMap(result -> result.join().stream()).toList();
  }

  static List<List<UploadedJob>> groupJobs(List<LocalJob> jobs) {
    List<List<UploadedJob>> groups = new ArrayList<>();
    int groupBytes = 0;
    Set<String> groupImages = new HashSet<>();
    for (LocalJob job : jobs) {
      if (groups.isEmpty()
          || groups.getLast().size() == MAX_JOBS_PER_PART
          || groupImages.size() == MAX_IMAGES_PER_PART
          || groupBytes + job.jsonBytes() > MAX_PART_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
        groupImages.clear();
      }
      UploadedJob upload = Objects.requireNonNull(job.upload());
      groups.getLast().add(upload);
      Optional.ofNullable(upload.definition())
          .map(JobDefinition::image)
          .ifPresent(groupImages::add);
      groupBytes += job.jsonBytes();
    }
    return groups;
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

  /** Frees the servers' memory early. An upload expires by itself, so a failure is ignored. */
  @Override
  public void close() {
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
