package dev.tiller.client;

import static dev.tiller.client.ApiRequest.encodeComponent;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.AddServerRequest;
import dev.tiller.client.model.AuditPage;
import dev.tiller.client.model.BatchDeleteRequest;
import dev.tiller.client.model.BatchResponse;
import dev.tiller.client.model.BatchSubmitRequest;
import dev.tiller.client.model.ClusterActivity;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.CreatedToken;
import dev.tiller.client.model.DispatchRequest;
import dev.tiller.client.model.DrainRequest;
import dev.tiller.client.model.EventPage;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.client.model.ExecResponse;
import dev.tiller.client.model.ExportedService;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.LogData;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.NamespaceInfo;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.PrometheusTargetGroup;
import dev.tiller.client.model.Repair;
import dev.tiller.client.model.ResourceInfo;
import dev.tiller.client.model.ResourceLimit;
import dev.tiller.client.model.RevertRequest;
import dev.tiller.client.model.ScaleRequest;
import dev.tiller.client.model.SecretInfo;
import dev.tiller.client.model.SecretRequest;
import dev.tiller.client.model.Selection;
import dev.tiller.client.model.SigningKeyRequest;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.client.model.TaskUsagePage;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenRequest;
import dev.tiller.client.model.TokenRole;
import dev.tiller.client.model.TransferLeaderRequest;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;

/** Creates the requests of the HTTP API, for a {@link TillerClient}. A null filter matches all. */
public final class Api {
  /** The detail of a 502 for logs or exec that can end by itself, as after an agent's restart. */
  public static final String WORKER_NOT_CONNECTED = "the task's worker is not connected";

  /** The most items of one batch request. */
  public static final int MAX_BATCH_SIZE = 1000;

  /** The most items of one page. */
  public static final int MAX_PAGE_SIZE = 250_000;

  /** The most items of one page of events, and of the first page that the client requests. */
  public static final int MAX_BUFFERED_PAGE_SIZE = 10_000;

  private static final Duration BATCH_TIME = Duration.ofMillis(500);

  /** A second server would repeat the scan, and not answer sooner. */
  private static final Duration SCAN_TIME = Duration.ofMillis(500);

  /** A server waits this long for a silent worker. */
  private static final Duration WORKER_TIME = Duration.ofSeconds(5);

  private static final Duration ADMINISTRATION_TIME = Duration.ofSeconds(60);

  private static final String CLUSTER_PATH = "/v1/cluster";

  private static final List<String> NAMESPACED_PATHS =
      List.of(
          "/v1/jobs",
          "/v1/batch",
          "/v1/releases",
          "/v1/tasks",
          "/v1/usage",
          "/v1/discovery",
          "/v1/events",
          "/v1/audit",
          "/v1/secrets",
          "/v1/volumes",
          "/v1/workers/{name}/metrics",
          "/metrics");

  private Api() {}

  /** Returns whether the requests for {@code path} take the parameter "namespace". */
  public static boolean isNamespaced(String path) {
    return NAMESPACED_PATHS.stream().anyMatch(path::startsWith);
  }

  /** Returns whether the server of {@code reply} lacks events or a quorum that another may have. */
  static boolean isServerSpecific(ApiRequest<?> request, HttpReply reply) {
    if (reply.status() != 200 || !request.target.equals(CLUSTER_PATH)) {
      return reply.status() == 410;
    }
    try {
      return !ApiJson.MAPPER.readTree(reply.body()).path("linearizable").asBoolean(true);
    } catch (JacksonException _) {
      // The request's decoder reports the invalid body.
      return false;
    }
  }

  public static ApiRequest<JobChange> putJob(JobDefinition job) {
    return createJobChange("PUT", getName(job), "", job).withNamespace(job.namespace());
  }

  public static ApiRequest<JobPlan> planJob(JobDefinition job) {
    return new ApiRequest<>(
            "POST",
            getJobPath(getName(job)) + "/plan",
            ApiJson.MAPPER.writeValueAsBytes(job),
            createDecoder(JobPlan.class),
            false)
        .withServerTime(SCAN_TIME)
        .withNamespace(job.namespace());
  }

  public static ApiRequest<JobDetail> getJob(String name) {
    return createRead(getJobPath(name), createDecoder(JobDetail.class));
  }

  /** Lists jobs by name. */
  public static ApiRequest<Page<JobSummary>> listJobs(
      @Nullable String prefix, @Nullable JobType type, @Nullable JobStatus status) {
    return createList("/v1/jobs", JobSummary.class)
        .withServerTime(SCAN_TIME)
        .withParameter("prefix", prefix)
        .withParameter("type", type)
        .withParameter("status", status);
  }

  /** Lists a job's retained versions, newest first. */
  public static ApiRequest<Page<JobRevision>> listJobVersions(String name) {
    return createList(getJobPath(name) + "/versions", JobRevision.class);
  }

  public static ApiRequest<JobChange> scaleJob(String name, int count) {
    return createJobChange("POST", name, "/scale", new ScaleRequest(count));
  }

  /** Also limits the shutdown delay and the stop timeout, even if the job is stopped already. */
  public static ApiRequest<JobChange> forceStopJob(String name, boolean purge) {
    return stopJob(name, purge).withParameter("force", true);
  }

  /** Stops a job's tasks; {@code purge} also removes the job. An absent job is UNCHANGED. */
  public static ApiRequest<JobChange> stopJob(String name, boolean purge) {
    return createJobChange("DELETE", name, "", null).withParameter("purge", purge);
  }

  public static ApiRequest<JobChange> revertJob(String name, long version) {
    return createJobChange("POST", name, "/revert", new RevertRequest(version));
  }

  /** Replaces every task of a job, by a rollout of its current definition. */
  public static ApiRequest<JobChange> restartJob(String name) {
    return createJobChange("POST", name, "/restart", null);
  }

  /** Gives the failed slots of a batch job new attempts. The job keeps its version. */
  public static ApiRequest<JobChange> restartFailedSlots(String name) {
    return restartJob(name).withParameter("failed", true);
  }

  public static ApiRequest<JobChange> promoteJob(String name) {
    return createJobChange("POST", name, "/promote", null);
  }

  public static ApiRequest<JobChange> rebalanceJob(String name) {
    return createJobChange("POST", name, "/rebalance", null);
  }

  public static ApiRequest<JobChange> dispatchJob(String name, Map<String, String> parameters) {
    return createJobChange("POST", name, "/dispatch", new DispatchRequest(parameters));
  }

  /** Submits up to {@link #MAX_BATCH_SIZE} jobs. */
  public static ApiRequest<BatchResponse> putJobs(List<JobDefinition> jobs) {
    return createWrite(
            "POST", "/v1/batch/submit", new BatchSubmitRequest(jobs), BatchResponse.class)
        .withServerTime(BATCH_TIME);
  }

  /**
   * Returns the {@code names} of the first request with this idempotency key, so that a repeated
   * command changes the jobs that its first attempt selected.
   */
  public static ApiRequest<Selection> recordSelection(List<String> names) {
    return createWrite("POST", "/v1/selections", new Selection(names), Selection.class);
  }

  /** Stops up to {@link #MAX_BATCH_SIZE} jobs. */
  public static ApiRequest<BatchResponse> stopJobs(List<String> names, boolean purge) {
    return createWrite(
            "POST", "/v1/batch/delete", new BatchDeleteRequest(names, purge), BatchResponse.class)
        .withServerTime(BATCH_TIME);
  }

  /** Lists a job's live and recently stopped tasks, by id. */
  public static ApiRequest<Page<TaskInfo>> listJobTasks(String name, @Nullable TaskState state) {
    return createList(getJobPath(name) + "/tasks", TaskInfo.class).withParameter("state", state);
  }

  /** Lists live and recently stopped tasks, by id. */
  public static ApiRequest<Page<TaskInfo>> listTasks(
      @Nullable String job, @Nullable String worker, @Nullable TaskState state) {
    return createList("/v1/tasks", TaskInfo.class)
        .withServerTime(SCAN_TIME)
        .withParameter("job", job)
        .withParameter("worker", worker)
        .withParameter("state", state);
  }

  /** Like {@link #listTasks}, but only the failed tasks whose slot has had no task since. */
  public static ApiRequest<Page<TaskInfo>> listFailedTasks(
      @Nullable String job, @Nullable String worker, @Nullable TaskState state) {
    return listTasks(job, worker, state).withParameter("failed", true);
  }

  /** Like {@link #listJobTasks}, newest first. */
  public static ApiRequest<Page<TaskInfo>> listNewestJobTasks(String name) {
    return listJobTasks(name, null).withParameter("newest_first", true);
  }

  /** Lists the failed tasks whose slot has had no task since, by id. */
  public static ApiRequest<Page<TaskInfo>> listFailedJobTasks(String name) {
    return listJobTasks(name, null).withParameter("failed", true);
  }

  public static ApiRequest<TaskInfo> getTask(long id) {
    return createRead("/v1/tasks/" + id, createDecoder(TaskInfo.class));
  }

  /** Asks the task's worker what the task uses, or used before it stopped. */
  public static ApiRequest<TaskUsage> getTaskUsage(long id) {
    return createRead("/v1/tasks/" + id + "/usage", createDecoder(TaskUsage.class))
        .withServerTime(WORKER_TIME);
  }

  /** Asks the workers what their live tasks use. {@code pageToken} is null for the first page. */
  public static ApiRequest<TaskUsagePage> listTaskUsage(
      @Nullable String job, @Nullable String worker, @Nullable String pageToken) {
    return createRead("/v1/usage", createDecoder(TaskUsagePage.class))
        .withServerTime(WORKER_TIME)
        .withParameter("job", job)
        .withParameter("worker", worker)
        .withParameter("page_token", pageToken);
  }

  /** Starts or continues a command in a running task. It waits up to a second for output. */
  public static ApiRequest<ExecResponse> execInTask(long id, ExecRequest request) {
    return createWrite("POST", "/v1/tasks/" + id + "/exec", request, ExecResponse.class)
        .withServerTime(Duration.ofSeconds(2));
  }

  /** Also limits the shutdown delay and the stop timeout, even if the task is stopping already. */
  public static ApiRequest<Acknowledgement> forceStopTask(long id) {
    return stopTask(id).withParameter("force", true);
  }

  /** Stops a task, which its job then replaces. One that has stopped already is UNCHANGED. */
  public static ApiRequest<Acknowledgement> stopTask(long id) {
    return createWrite("POST", "/v1/tasks/" + id + "/stop", null, Acknowledgement.class)
        .withServerTime(SCAN_TIME);
  }

  /**
   * Reads a task's output from {@code offset}, which counts from the end if negative. To follow it,
   * repeat with {@link LogData#nextOffset}, pausing after an empty result, until it is complete.
   */
  public static ApiRequest<LogData> readTaskLog(long id, boolean stderr, long offset) {
    return createRead(
            "/v1/tasks/" + id + "/logs",
            reply ->
                new LogData(
                    reply.body(),
                    reply.headers().getLong(ApiHeaders.LOG_NEXT_OFFSET, 0),
                    reply.headers().contains(ApiHeaders.LOG_COMPLETE, "true")))
        .withParameter("stream", stderr ? "stderr" : "stdout")
        .withParameter("offset", offset);
  }

  /** Lists the addresses of a job's healthy tasks. */
  public static ApiRequest<Page<TaskAddress>> listJobAddresses(String name) {
    return createList(getJobPath(name) + "/addresses", TaskAddress.class);
  }

  /** Lists the jobs that are exported to the request's namespace. */
  public static ApiRequest<Page<ExportedService>> listExports(@Nullable String tag) {
    return createList("/v1/discovery/exports", ExportedService.class).withParameter("tag", tag);
  }

  /** Lists the ports of healthy tasks in Prometheus's HTTP service discovery format. */
  public static ApiRequest<List<PrometheusTargetGroup>> listPrometheusTargets(
      @Nullable String job, @Nullable String port) {
    return createRead(
            "/v1/discovery/prometheus",
            createDecoder(PrometheusTargetGroup[].class).andThen(List::of))
        .withServerTime(SCAN_TIME)
        .withParameter("job", job)
        .withParameter("port", port);
  }

  /** Lists workers by name. */
  public static ApiRequest<Page<WorkerSummary>> listWorkers(
      @Nullable String prefix, @Nullable String datacenter, @Nullable WorkerStatus status) {
    return listWorkers(prefix, datacenter, status, null);
  }

  /** {@code meta} selects workers by their meta attributes, such as "rack=r1,os!=old". */
  public static ApiRequest<Page<WorkerSummary>> listWorkers(
      @Nullable String prefix,
      @Nullable String datacenter,
      @Nullable WorkerStatus status,
      @Nullable String meta) {
    return createList("/v1/workers", WorkerSummary.class)
        .withParameter("meta", meta)
        .withParameter("prefix", prefix)
        .withParameter("datacenter", datacenter)
        .withParameter("status", status);
  }

  public static ApiRequest<WorkerDetail> getWorker(String name) {
    return createRead(getWorkerPath(name), createDecoder(WorkerDetail.class));
  }

  /** Starts a drain. {@code deadline} is a duration such as "30m"; null means one hour. */
  public static ApiRequest<Acknowledgement> drainWorker(String name, @Nullable String deadline) {
    return createWrite(
        "POST", getWorkerPath(name) + "/drain", new DrainRequest(deadline), Acknowledgement.class);
  }

  /** Keeps new tasks off a worker, and leaves its tasks running. */
  public static ApiRequest<Acknowledgement> cordonWorker(String name) {
    return createWrite("POST", getWorkerPath(name) + "/cordon", null, Acknowledgement.class);
  }

  /** Ends a worker's cordon, but not its drain. */
  public static ApiRequest<Acknowledgement> uncordonWorker(String name) {
    return createWrite("DELETE", getWorkerPath(name) + "/cordon", null, Acknowledgement.class);
  }

  /** Makes a draining or drained worker eligible again, unless it is cordoned. */
  public static ApiRequest<Acknowledgement> cancelDrain(String name) {
    return createWrite("DELETE", getWorkerPath(name) + "/drain", null, Acknowledgement.class);
  }

  /** Removes a worker that is down. */
  public static ApiRequest<WorkerRemoval> removeWorker(String name) {
    return createWrite("DELETE", getWorkerPath(name), null, WorkerRemoval.class);
  }

  /**
   * Removes a worker whose machine is off, and frees its slots without waiting for their leases.
   */
  public static ApiRequest<WorkerRemoval> forceRemoveWorker(String name) {
    return removeWorker(name).withParameter("force", true);
  }

  /** Lets a restored or recovered cluster place tasks before every earlier lease has run out. */
  public static ApiRequest<Acknowledgement> releaseHold() {
    return createWrite("POST", "/v1/cluster/release-hold", null, Acknowledgement.class);
  }

  public static ApiRequest<Acknowledgement> revokeWorker(String name) {
    return createWrite("POST", getWorkerPath(name) + "/revoke", null, Acknowledgement.class);
  }

  /** Also answers if no server has a quorum; see {@link ClusterStatus#linearizable}. */
  public static ApiRequest<ClusterStatus> getCluster() {
    return createRead(CLUSTER_PATH, createDecoder(ClusterStatus.class));
  }

  public static ApiRequest<ClusterActivity> getActivity() {
    return createRead("/v1/cluster/activity", createDecoder(ClusterActivity.class));
  }

  /** Lists repairs and rejections, newest first. */
  public static ApiRequest<Page<Repair>> listRepairs() {
    return createList("/v1/cluster/repairs", Repair.class);
  }

  /** Like {@link #streamBackup}, for a backup that fits into an array. */
  public static ApiRequest<byte[]> getBackup() {
    return createRead("/v1/cluster/backup", HttpReply::body).withServerTime(ADMINISTRATION_TIME);
  }

  /**
   * Downloads a consistent snapshot of the cluster's state. Read and close the result, but not in a
   * callback of the client. A read may throw {@link IncompleteResponseException}.
   */
  public static ApiRequest<InputStream> streamBackup() {
    return createRead("/v1/cluster/backup", HttpReply.STREAM_DECODER)
        .withServerTime(ADMINISTRATION_TIME);
  }

  public static ApiRequest<Acknowledgement> addServer(AddServerRequest server) {
    return createWrite("POST", "/v1/cluster/servers", server, Acknowledgement.class)
        .withServerTime(ADMINISTRATION_TIME);
  }

  public static ApiRequest<Acknowledgement> removeServer(int serverId) {
    return createWrite("DELETE", "/v1/cluster/servers/" + serverId, null, Acknowledgement.class)
        .withServerTime(Duration.ofSeconds(10));
  }

  /** A null {@code serverId} lets the leader choose. */
  public static ApiRequest<Acknowledgement> transferLeader(@Nullable Integer serverId) {
    return createWrite(
            "POST",
            "/v1/cluster/transfer-leader",
            new TransferLeaderRequest(serverId),
            Acknowledgement.class)
        .withServerTime(Duration.ofSeconds(10));
  }

  /** Generates the secret here, so that every attempt creates the same token. */
  public static ApiRequest<CreatedToken> createToken(
      String name, TokenRole role, @Nullable Instant expiresAt) {
    return createToken(name, role, expiresAt, null);
  }

  /** Creates a token that is limited to {@code namespaces}, unless that is null. */
  public static ApiRequest<CreatedToken> createToken(
      String name, TokenRole role, @Nullable Instant expiresAt, @Nullable List<String> namespaces) {
    return createToken(
        new TokenRequest(name, role, expiresAt, TokenSecrets.generateSecret(), namespaces));
  }

  public static ApiRequest<Acknowledgement> rotateSigningKey(SigningKeyRequest request) {
    return createWrite("POST", CLUSTER_PATH + "/signing-keys", request, Acknowledgement.class);
  }

  public static ApiRequest<CreatedToken> createToken(TokenRequest token) {
    return createWrite("POST", "/v1/tokens", token, CreatedToken.class);
  }

  /** Lists the volumes of slots, also of purged jobs, and the unclaimed ones. */
  public static ApiRequest<Page<VolumeInfo>> listVolumes(@Nullable String job) {
    return createList("/v1/volumes", VolumeInfo.class)
        .withServerTime(SCAN_TIME)
        .withParameter("job", job);
  }

  /** Deletes the data of a slot that has no live task. */
  public static ApiRequest<Acknowledgement> deleteVolume(String job, int slot) {
    return createWrite("DELETE", getJobPath(job) + "/volumes", null, Acknowledgement.class)
        .withChangedJob(job)
        .withParameter("slot", slot);
  }

  /** {@code worker} is needed only if several hold a volume with this id. */
  public static ApiRequest<Acknowledgement> deleteVolumeById(long id, @Nullable String worker) {
    return createWrite("DELETE", "/v1/volumes/" + id, null, Acknowledgement.class)
        .withParameter("worker", worker);
  }

  /** Gives an unclaimed volume to a slot of its job: by default, to the one that it came from. */
  public static ApiRequest<Acknowledgement> adoptVolume(
      long id, @Nullable String worker, @Nullable Integer slot) {
    return createWrite("POST", "/v1/volumes/" + id + "/adopt", null, Acknowledgement.class)
        .withParameter("worker", worker)
        .withParameter("slot", slot);
  }

  public static ApiRequest<Acknowledgement> putSecret(String name, String value) {
    return createWrite(
        "PUT",
        "/v1/secrets/" + encodeComponent(name),
        new SecretRequest(value),
        Acknowledgement.class);
  }

  public static ApiRequest<Page<SecretInfo>> listSecrets() {
    return createList("/v1/secrets", SecretInfo.class);
  }

  /** Deletes the secret although a job uses it. */
  public static ApiRequest<Acknowledgement> forceDeleteSecret(String name) {
    return deleteSecret(name).withParameter("force", true);
  }

  public static ApiRequest<Acknowledgement> deleteSecret(String name) {
    return createWrite(
        "DELETE", "/v1/secrets/" + encodeComponent(name), null, Acknowledgement.class);
  }

  public static ApiRequest<Page<TokenInfo>> listTokens() {
    return createList("/v1/tokens", TokenInfo.class);
  }

  public static ApiRequest<Acknowledgement> revokeToken(String name) {
    return createWrite(
        "DELETE", "/v1/tokens/" + encodeComponent(name), null, Acknowledgement.class);
  }

  /** Creates a namespace, or replaces all its limits. An absent one is removed. */
  public static ApiRequest<Acknowledgement> putNamespace(String name, NamespaceDefinition limits) {
    return createWrite("PUT", getNamespacePath(name), limits, Acknowledgement.class);
  }

  /** Creates a namespace, or changes those of its limits that {@code limits} has. */
  public static ApiRequest<Acknowledgement> updateNamespace(
      String name, NamespaceDefinition limits) {
    return createWrite("PATCH", getNamespacePath(name), limits, Acknowledgement.class);
  }

  public static ApiRequest<NamespaceInfo> getNamespace(String name) {
    return createRead(getNamespacePath(name), createDecoder(NamespaceInfo.class));
  }

  /** Lists the namespaces that the token may read, by name. */
  public static ApiRequest<Page<NamespaceInfo>> listNamespaces() {
    return createList("/v1/namespaces", NamespaceInfo.class);
  }

  /** Deletes a namespace that has no job. */
  public static ApiRequest<Acknowledgement> deleteNamespace(String name) {
    return createWrite("DELETE", getNamespacePath(name), null, Acknowledgement.class);
  }

  /** Creates a counted resource of the cluster, or changes its limit. */
  public static ApiRequest<Acknowledgement> putResource(String name, int limit) {
    return createWrite(
        "PUT", getResourcePath(name), new ResourceLimit(limit), Acknowledgement.class);
  }

  public static ApiRequest<Page<ResourceInfo>> listResources() {
    return createList("/v1/resources", ResourceInfo.class);
  }

  /** Deletes the resource although a job uses it. */
  public static ApiRequest<Acknowledgement> forceDeleteResource(String name) {
    return deleteResource(name).withParameter("force", true);
  }

  public static ApiRequest<Acknowledgement> deleteResource(String name) {
    return createWrite("DELETE", getResourcePath(name), null, Acknowledgement.class);
  }

  /** Lists changes, newest first. Continue with {@link ApiRequest#withPage}. */
  public static ApiRequest<AuditPage> listAuditEntries(
      @Nullable String job,
      @Nullable String token,
      @Nullable Instant since,
      @Nullable Instant until) {
    return createRead("/v1/audit", createDecoder(AuditPage.class))
        .withParameter("job", job)
        .withParameter("token", token)
        .withParameter("since", since)
        .withParameter("until", until)
        .withServerTime(SCAN_TIME);
  }

  /**
   * Reads the events after {@code cursor}, waiting up to {@code wait} (at most 30 s) for the first.
   * A null cursor returns the latest events. Fails with status 410 if the cursor has expired.
   */
  public static ApiRequest<EventPage> readEvents(
      @Nullable String cursor, @Nullable String job, @Nullable String worker, Duration wait) {
    return createRead("/v1/events", createDecoder(EventPage.class))
        .withParameter("after", cursor)
        .withParameter("job", job)
        .withParameter("worker", worker)
        .withParameter("wait_ms", wait.toMillis())
        .withServerTime(wait);
  }

  private static String getName(JobDefinition job) {
    return Objects.requireNonNull(job.name(), "job.name is null");
  }

  private static ApiRequest<JobChange> createJobChange(
      String method, String name, String pathSuffix, @Nullable Object body) {
    return createWrite(method, getJobPath(name) + pathSuffix, body, JobChange.class)
        .withChangedJob(name);
  }

  private static String getJobPath(String name) {
    return "/v1/jobs/" + encodeComponent(name);
  }

  private static String getNamespacePath(String name) {
    return "/v1/namespaces/" + encodeComponent(name);
  }

  private static String getResourcePath(String name) {
    return "/v1/resources/" + encodeComponent(name);
  }

  private static String getWorkerPath(String name) {
    return "/v1/workers/" + encodeComponent(name);
  }

  static <T> ApiRequest<T> createRead(String path, Function<HttpReply, T> decoder) {
    return new ApiRequest<>("GET", path, null, decoder, false);
  }

  static <T> ApiRequest<Page<T>> createList(String path, Class<T> itemType) {
    JavaType pageType =
        ApiJson.MAPPER.getTypeFactory().constructParametricType(Page.class, itemType);
    return createRead(path, reply -> ApiJson.MAPPER.readValue(reply.body(), pageType));
  }

  static <T> ApiRequest<T> createWrite(
      String method, String path, @Nullable Object body, Class<T> resultType) {
    byte[] content = body == null ? null : ApiJson.MAPPER.writeValueAsBytes(body);
    return new ApiRequest<>(method, path, content, createDecoder(resultType), true);
  }

  static <T> Function<HttpReply, T> createDecoder(Class<T> type) {
    return reply -> ApiJson.MAPPER.readValue(reply.body(), type);
  }
}
