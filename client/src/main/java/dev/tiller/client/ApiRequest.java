package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable request with a result of type {@code T}. {@link Api} creates them. */
public final class ApiRequest<T> {
  /** The optional parts of a request. {@code changedJob} names the one job that a write changes. */
  private record Options(
      Duration serverTime,
      @Nullable String idempotencyKey,
      Duration keyAge,
      @Nullable String predecessorKey,
      @Nullable String changedJob,
      @Nullable String namespace) {}

  final String method;
  final String target;
  final byte @Nullable [] body;
  final Function<HttpReply, T> decoder;
  final boolean write;
  private final Options options;

  ApiRequest(
      String method,
      String target,
      byte @Nullable [] body,
      Function<HttpReply, T> decoder,
      boolean write) {
    this(
        method,
        target,
        body,
        decoder,
        write,
        new Options(Duration.ZERO, null, Duration.ZERO, null, null, null));
  }

  private ApiRequest(
      String method,
      String target,
      byte @Nullable [] body,
      Function<HttpReply, T> decoder,
      boolean write,
      Options options) {
    this.method = method;
    this.target = target;
    this.body = body;
    this.decoder = decoder;
    this.write = write;
    this.options = options;
  }

  /** Makes a write to a job conditional on its version; 0 means that it must not exist. */
  public ApiRequest<T> withExpectedVersion(@Nullable Long version) {
    return withParameter("expected_version", version);
  }

  /**
   * For a put or a plan: if {@code keepsDigests}, each image tag that the stored job has keeps its
   * digest, so its registry need not be available.
   */
  public ApiRequest<T> withKeepDigests(boolean keepsDigests) {
    return keepsDigests ? withParameter("keep_digests", true) : this;
  }

  /**
   * For a list of jobs or tasks: only those whose job's labels match, such as {@code
   * team=maps,tier!=db}. Null changes nothing.
   */
  public ApiRequest<T> withSelector(@Nullable String selector) {
    return withParameter("selector", selector);
  }

  /** Replaces the random key, so that a write whose outcome is unknown can be repeated safely. */
  public ApiRequest<T> withIdempotencyKey(String key) {
    return withIdempotencyKey(key, Duration.ZERO);
  }

  /**
   * For the repeat of a write that was first sent {@code keyAge} ago. If the cluster may have
   * forgotten the key, it fails with an unknown outcome, and is not applied again.
   */
  public ApiRequest<T> withIdempotencyKey(String key, Duration keyAge) {
    return withOptions(
        new Options(
            options.serverTime,
            key,
            keyAge,
            options.predecessorKey,
            options.changedJob,
            options.namespace));
  }

  /**
   * Makes a write fail with status 424 unless the write with the idempotency key {@code key} is
   * decided before it. A client orders its own changes of one job without this.
   */
  public ApiRequest<T> withPredecessor(String key) {
    return withOptions(
        new Options(
            options.serverTime,
            options.idempotencyKey,
            options.keyAge,
            key,
            options.changedJob,
            options.namespace));
  }

  /**
   * Selects the namespace, in place of the client's. In a list, "*" stands for all that the token
   * may read. Null changes nothing.
   */
  public ApiRequest<T> withNamespace(@Nullable String namespace) {
    return namespace == null
        ? this
        : withOptions(
            new Options(
                options.serverTime,
                options.idempotencyKey,
                options.keyAge,
                options.predecessorKey,
                options.changedJob,
                namespace));
  }

  /** Like {@link #withNamespace}, unless the request has a namespace or takes none. */
  public ApiRequest<T> withDefaultNamespace(@Nullable String namespace) {
    return namespace != null && options.namespace == null && Api.isNamespaced(target)
        ? withNamespace(namespace)
        : this;
  }

  /** Returns the path and the whole query. */
  String formatTarget() {
    return withParameter("namespace", options.namespace).target;
  }

  /** Selects a page of a list. A null {@code pageToken} selects the first. */
  public ApiRequest<T> withPage(int limit, @Nullable String pageToken) {
    return withParameter("limit", limit).withParameter("page_token", pageToken);
  }

  ApiRequest<T> withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String text =
        value instanceof Enum<?> constant ? ApiJson.formatEnum(constant) : value.toString();
    String extended =
        target + (target.indexOf('?') < 0 ? '?' : '&') + name + '=' + encodeComponent(text);
    return new ApiRequest<>(method, extended, body, decoder, write, options);
  }

  ApiRequest<HttpReply> withoutDecoder() {
    return new ApiRequest<>(method, target, body, Function.identity(), write, options);
  }

  ApiRequest<T> withServerTime(Duration time) {
    return withOptions(
        new Options(
            time,
            options.idempotencyKey,
            options.keyAge,
            options.predecessorKey,
            options.changedJob,
            options.namespace));
  }

  ApiRequest<T> withChangedJob(String name) {
    return withOptions(
        new Options(
            options.serverTime,
            options.idempotencyKey,
            options.keyAge,
            options.predecessorKey,
            name,
            options.namespace));
  }

  /** Returns how long the server may take by design. It delays hedging and extends the timeout. */
  Duration getServerTime() {
    return options.serverTime;
  }

  @Nullable String getNamespace() {
    return options.namespace;
  }

  public boolean isWrite() {
    return write;
  }

  public @Nullable String getIdempotencyKey() {
    return options.idempotencyKey;
  }

  Duration getKeyAge() {
    return options.keyAge;
  }

  @Nullable String getPredecessorKey() {
    return options.predecessorKey;
  }

  /** Requests with equal results take effect in the order of their submission. */
  @Nullable String getOrderingKey() {
    return options.changedJob == null
            || options.namespace == null
            || options.namespace.equals("default")
        ? options.changedJob
        : options.namespace + "/" + options.changedJob;
  }

  private ApiRequest<T> withOptions(Options changed) {
    return new ApiRequest<>(method, target, body, decoder, write, changed);
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  @Override
  public String toString() {
    return method + " " + formatTarget();
  }
}
