package dev.tiller.worker.agent;

import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;

/** Opens connections to gateways. Listeners run on the agent's loop, never within a call of its. */
public interface GatewayConnector {
  /** A server's host and worker port. */
  record GatewayAddress(String host, int port) {
    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** Delivers messages in order, or closes. */
  interface Connection {
    /** Called only after {@link Listener#onConnected}. */
    void sendMessage(WorkerMessage message);

    /** Also aborts a connection attempt. The agent ignores the listener's calls from here on. */
    void close();
  }

  /** Receives the events of one connection. */
  interface Listener {
    void onConnected();

    void onMessage(GatewayMessage message);

    /** The connection has closed, or the attempt has failed. */
    void onClosed(String cause);
  }

  Connection openConnection(GatewayAddress address, Listener listener);
}
