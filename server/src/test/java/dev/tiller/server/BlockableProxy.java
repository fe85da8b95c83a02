package dev.tiller.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards TCP connections, until it discards all their bytes as a firewall's DROP rule does. */
final class BlockableProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile boolean isBlocked;

  BlockableProxy(InetSocketAddress address, InetSocketAddress target) throws IOException {
    listener.setReuseAddress(true);
    listener.bind(address);
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        acceptConnection(target);
      }
    });
  }

  void blockTraffic() {
    isBlocked = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnection(InetSocketAddress target) {
    try {
      Socket client = listener.accept();
      sockets.add(client);
      var server = new Socket(target.getAddress(), target.getPort());
      sockets.add(server);
      Thread.startVirtualThread(() -> copyBytes(client, server));
      Thread.startVirtualThread(() -> copyBytes(server, client));
    } catch (IOException e) {
      // The proxy is closed, or the target is down and the client's handshake times out.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[16 << 10];
    try {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (!isBlocked) {
          target.getOutputStream().write(buffer, 0, length);
        }
      }
      if (!isBlocked) {
        target.close();
      }
    } catch (IOException e) {
      // One end has closed the connection.
    }
  }
}
