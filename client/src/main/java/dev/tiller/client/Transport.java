package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** Carries requests to one server. Confined to the client's event loop. */
interface Transport {
  /** Sends one attempt. Calls {@code listener} exactly once, and never from within this method. */
  void sendRequest(ApiRequest<?> request, @Nullable String idempotencyKey, Listener listener);

  /** Closes the connection, which fails its attempts. The next attempt connects again. */
  void closeConnection();

  /** Receives the end of an attempt. */
  interface Listener {
    void onReply(HttpReply reply);

    /** {@code sent} is false only if the server cannot have received the request. */
    void onFailure(Throwable cause, boolean sent);
  }
}
