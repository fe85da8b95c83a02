package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** Carries requests to one server. Confined to the client's event loop. */
interface Transport {
  /** Sends one attempt. Calls {@code listener} exactly once, and never from within this method. */
  void sendRequest(ApiRequest<?> request, @Nullable String idempotencyKey, Listener listener);

  /** Tells the server that nobody waits for the attempt of {@code listener}, which then fails. */
  default void cancelRequest(Listener listener) {}

  /** Returns false while attempts wait for a connection, so that no server has received them. */
  default boolean isConnected() {
    return true;
  }

  /** Returns false only if no server can have received the attempt of {@code listener} so far. */
  default boolean mayHaveSent(Listener listener) {
    return true;
  }

  /** Closes the connection, which fails its attempts. The next attempt connects again. */
  void closeConnection();

  /** Receives the end of an attempt. */
  interface Listener {
    void onReply(HttpReply reply);

    /** The next refusal is from one server, but a proxy may have sent the write to another too. */
    default void onAmbiguousRefusal() {}

    /** Returns the time since the first earlier attempt that may have taken effect, or 0. */
    default long getKeyAgeMillis() {
      return 0;
    }

    /** Returns for how much longer the client may wait for the request. */
    default long getTimeoutMillis() {
      return 0;
    }

    /** {@code sent} is false only if the server cannot have received the request. */
    void onFailure(Throwable cause, boolean sent);
  }
}
