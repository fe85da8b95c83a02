package dev.tiller.client.jobfile;

import dev.tiller.client.json.InvalidFieldException;
import java.util.List;
import java.util.stream.Collectors;

/** A job file cannot be read. The message is "SOURCE:LINE: REASON". */
public final class JobFileException extends RuntimeException {
  /** A {@code line} of 0 or less means that the reason applies to the whole file. */
  JobFileException(String sourceName, int line, String reason) {
    super(
        sourceName
            + (line > 0 ? ":" + line : "")
            + ": "
            + InvalidFieldException.escapeInvisible(reason));
  }

  /** The message has a line for each of {@code failures}. */
  JobFileException(List<JobFileException> failures) {
    super(failures.stream().map(Throwable::getMessage).collect(Collectors.joining("\n")));
  }
}
