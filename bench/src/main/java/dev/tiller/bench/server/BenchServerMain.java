package dev.tiller.bench.server;

import dev.tiller.bench.control.ControlServer;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.server.TillerServer;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * Runs a server with {@link FaultHooks}. Arguments: the configuration file, the directory of the
 * high-water mark, the one-way delay of its links in nanoseconds, and the port file.
 */
public final class BenchServerMain {
  private BenchServerMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    ServerConfig config = TillerServer.loadConfig(Path.of(arguments[0]));
    var hooks = new FaultHooks(config, Path.of(arguments[1]), Long.parseLong(arguments[2]));
    try (TillerServer server = TillerServer.start(config, hooks);
        var control =
            new ControlServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                CertificateAuthority.readFrom(config.tlsDirectory()),
                new ServerProbe(server, hooks))) {
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      control.attachToParent(Path.of(arguments[3]));
      server.awaitTermination();
    }
  }
}
