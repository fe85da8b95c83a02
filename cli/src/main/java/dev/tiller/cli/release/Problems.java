package dev.tiller.cli.release;

import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import java.util.List;
import java.util.function.Supplier;

/** Prints a bounded number of problems or warnings. One mistake can concern every job. */
final class Problems {
  private static final int MAX_PRINTED_COUNT = 20;

  private Problems() {}

  /** Prints {@code problems}, and throws if there is one. A description may be costly. */
  static void requireNone(List<Supplier<String>> problems) {
    problems.stream().limit(MAX_PRINTED_COUNT).map(Supplier::get).forEach(Output::printProgress);
    if (!problems.isEmpty()) {
      throw new CommandException(
          "found %d %s%s; nothing was changed"
              .formatted(
                  problems.size(),
                  problems.size() == 1 ? "problem" : "problems",
                  problems.size() > MAX_PRINTED_COUNT
                      ? ", of which the first %d are shown".formatted(MAX_PRINTED_COUNT)
                      : ""));
    }
  }

  static void printWarnings(List<String> warnings) {
    warnings.stream()
        .limit(MAX_PRINTED_COUNT)
        .forEach(warning -> Output.printProgress("warning: " + warning));
    if (warnings.size() > MAX_PRINTED_COUNT) {
      Output.printProgress("%d more warnings".formatted(warnings.size() - MAX_PRINTED_COUNT));
    }
  }
}
