package dev.tiller.client;

/** The names of the API's own HTTP headers. */
public final class ApiHeaders {
  public static final String IDEMPOTENCY_KEY = "idempotency-key";
  public static final String PREDECESSOR = "tiller-after";
  public static final String KEY_AGE = "tiller-key-age-ms";
  public static final String CLOCK = "tiller-clock";
  public static final String TIMEOUT = "tiller-timeout-ms";
  public static final String FINAL_REFUSAL = "tiller-final";
  public static final String PREFER_OTHER = "tiller-prefer-other";
  public static final String LOG_NEXT_OFFSET = "tiller-next-offset";
  public static final String LOG_COMPLETE = "tiller-complete";

  private ApiHeaders() {}
}
