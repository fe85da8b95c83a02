package dev.tiller.cli.dev;

import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code tiller train}. */
@Command(
    name = "train",
    description = {
      "Create the server's ahead-of-time cache, unless it exists.",
      "Runs a temporary cluster on loopback for about a minute. Servers then start compiled code"
          + " sooner. The archive includes the cache for the JDK that built it."
    })
public final class TrainCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    Path cache = ServerCache.findPath();
    if (cache == null) {
      throw new CommandException("the cache has no path; run this command through bin/tiller");
    }
    ServerCache.createIfMissing();
    Output.printProgress("The cache is " + cache);
    return ExitCodes.SUCCESS;
  }
}
