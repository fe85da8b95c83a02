package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.admin.ClusterFiles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code tiller cluster backup} through a proxy that ends a truncated response normally. */
class BackupCommandTest {
  @TempDir Path directory;

  /** So many responses are reset after their first byte. */
  private final AtomicInteger remainingResetCount = new AtomicInteger();

  /** The end marker has 5 bytes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 6})
  void backupIsWrittenOnlyIfItIsComplete(int missingByteCount) throws Exception {
    var snapshot = new ByteArrayOutputStream();
    new Snapshot(ClusterState.EMPTY, 1).writeTo(snapshot);
    byte[] body = Arrays.copyOf(snapshot.toByteArray(), snapshot.size() - missingByteCount);
    Path file = directory.resolve("backup");

    Cli.Result result = runBackup(file, body);

    if (missingByteCount == 0) {
      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(file).hasBinaryContent(body);
    } else {
      assertThat(result.exitCode()).isOne();
      assertThat(result.stderr()).contains("truncated");
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void downloadThatTheServerClosesIsRepeated() throws Exception {
    var snapshot = new ByteArrayOutputStream();
    new Snapshot(createStateWithFiles(1, 1_000), 1).writeTo(snapshot);
    Path file = directory.resolve("backup");
    remainingResetCount.set(2);

    Cli.Result result = runBackup(file, snapshot.toByteArray());

    assertThat(result.stderr()).contains("Repeating the download");
    assertThat(file).hasBinaryContent(snapshot.toByteArray());
  }

  /** N1623. */
  @Test
  void backupAndRestoreHandleAStateThatExceedsTheirHeap() throws Exception {
    Path original = directory.resolve("original");
    try (OutputStream output = Files.newOutputStream(original)) {
      new Snapshot(createStateWithFiles(400, 200_000), 1).writeTo(output);
    }
    Path file = directory.resolve("backup");

    Cli.Result backup = runBackup(file, Files.readAllBytes(original));
    assertThat(backup.exitCode()).as(backup.stderr()).isZero();
    assertThat(Files.mismatch(file, original)).isEqualTo(-1);

    Path restored = directory.resolve("restored");
    Cli.Result restore =
        new Cli(directory, directory.resolve("env"))
            .runCommand("cluster", "restore", "--backup", file, "--dir", restored, "127.0.0.1");
    assertThat(restore.exitCode()).as(restore.stderr()).isZero();
    new ClusterFiles(restored).deleteMarks();
  }

  private static ClusterState createStateWithFiles(int jobCount, int fileBytes) {
    var random = new Random(1);
    ClusterState state = ClusterState.EMPTY;
    for (int index = 0; index < jobCount; index++) {
      byte[] content = new byte[fileBytes / 2];
      random.nextBytes(content);
      JobWrite.Builder write = JobWrite.newBuilder().setName("job-" + index);
      write.getJobBuilder().setVersion(1);
      write
          .addPutVersionsBuilder()
          .setVersion(1)
          .getSpecBuilder()
          .setName(write.getName())
          .getTaskBuilder()
          .addFilesBuilder()
          .setPath("file")
          .setContent(HexFormat.of().formatHex(content));
      state =
          TransactionApplier.applyTransaction(
              state, Transaction.newBuilder().setRepair(true).addJobWrites(write).build(), 1);
    }
    return state;
  }

  private Cli.Result runBackup(Path file, byte[] body) throws Exception {
    var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      Channel proxy =
          new ServerBootstrap()
              .group(group)
              .channel(NioServerSocketChannel.class)
              .childHandler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(Http2FrameCodecBuilder.forServer().build(), new Responder(body));
                    }
                  })
              .bind("127.0.0.1", 0)
              .sync()
              .channel();
      int port = ((InetSocketAddress) proxy.localAddress()).getPort();
      Path envFile =
          Files.writeString(
              directory.resolve("env"),
              "export JAVA_TOOL_OPTIONS=-Xmx64m TILLER_TOKEN=token TILLER_ADDR=http://127.0.0.1:"
                  + port);
      return new Cli(directory, envFile).runCommand("cluster", "backup", file);
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private final class Responder extends SimpleChannelInboundHandler<Http2HeadersFrame> {
    private final byte[] body;

    Responder(byte[] body) {
      this.body = body;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame request) {
      var _ =
          context.write(
              new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("200"))
                  .stream(request.stream()));
      if (request.headers().path().toString().endsWith("/backup")
          && remainingResetCount.getAndDecrement() > 0) {
        var _ =
            context.writeAndFlush(
                new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body, 0, 1))
                    .stream(request.stream()));
        var _ =
            context.writeAndFlush(
                new DefaultHttp2ResetFrame(Http2Error.INTERNAL_ERROR).stream(request.stream()));
        return;
      }
      var _ =
          context.writeAndFlush(
              new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body), true)
                  .stream(request.stream()));
    }
  }
}
