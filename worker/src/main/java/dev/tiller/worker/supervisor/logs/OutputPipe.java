package dev.tiller.worker.supervisor.logs;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;

/**
 * The reading end of a command's output. Unlike a stream of a Process, it can be closed while a
 * read blocks.
 */
public final class OutputPipe {
  private final FileInputStream file;
  private final InputStream input;

  public OutputPipe(long pid, int descriptor) throws IOException {
    file = new FileInputStream("/proc/%d/fd/%d".formatted(pid, descriptor));
    input = Channels.newInputStream(file.getChannel());
  }

  public InputStream getInput() {
    return input;
  }

  /** A blocked read then throws a ClosedChannelException. */
  public void closePipe(boolean onlyIfEmpty) {
    try {
      if (!onlyIfEmpty || file.available() == 0) {
        input.close();
      }
    } catch (IOException _) {
      // Its reader has closed it.
    }
  }
}
