package dev.tiller.cli.release;

import dev.tiller.cli.support.Output;
import dev.tiller.client.model.ReleaseSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Shows a release's progress on standard error: as a bar on a terminal, and elsewhere as lines. */
final class ProgressDisplay implements AutoCloseable {
  private static final int BAR_WIDTH = 20;
  private static final long LINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final String ERASE_LINE = "\r\u001b[K";

  private final boolean isTerminal = isStandardErrorATerminal();
  private String shownText = "";
  private long shownNanos = System.nanoTime() - LINE_INTERVAL_NANOS;

  /** {@code System.console()} tests standard input and output, which a pipe may have replaced. */
  private static boolean isStandardErrorATerminal() {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString();
      return device.matches("/dev/(pts/|tty).*") && !"dumb".equals(System.getenv("TERM"));
    } catch (IOException _) {
      return false;
    }
  }

  void showProgress(ReleaseSummary release) {
    ReleaseSummary.ChangeCounts changes = release.changes();
    String text = ReleaseViews.describeProgress(changes);
    if (text.equals(shownText)
        || (!isTerminal && System.nanoTime() - shownNanos < LINE_INTERVAL_NANOS)) {
      return;
    }
    shownText = text;
    shownNanos = System.nanoTime();
    if (isTerminal) {
      System.err.print(ERASE_LINE + renderBar(changes) + " " + text);
    } else {
      Output.printProgress("release %s: %s".formatted(release.name(), text));
    }
  }

  static String renderBar(ReleaseSummary.ChangeCounts changes) {
    int total = Math.max(1, changes.total());
    int doneWidth = BAR_WIDTH * changes.succeeded() / total;
    int startedWidth = BAR_WIDTH * (total - changes.pending()) / total;
    return "["
        + "#".repeat(doneWidth)
        + "=".repeat(startedWidth - doneWidth)
        + ".".repeat(BAR_WIDTH - startedWidth)
        + "]";
  }

  @Override
  public void close() {
    if (isTerminal && !shownText.isEmpty()) {
      System.err.print(ERASE_LINE);
    }
  }
}
