package dev.tiller.cli.support;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.JobFileException;
import dev.tiller.client.json.InvalidFieldException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Turns exceptions into error messages and exit statuses. */
public final class Failures {
  private Failures() {}

  /** Prints {@code failure} to standard error and returns the exit status for it. */
  public static int reportFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException _, UncheckedIOException _ ->
          reportFailure(requireNonNull(failure.getCause()));
      case TillerException request -> {
        printError(request.getMessage());
        yield getExitCode(request);
      }
      case IOException file -> printError(describeFileFailure(file));
      case JobFileException _ -> {
        String.valueOf(failure.getMessage()).lines().forEach(Failures::printError);
        yield ExitCodes.FAILURE;
      }
      case CommandException _,
          InvalidFieldException _,
          TimeoutException _,
          IllegalArgumentException _ ->
          printError(failure.getMessage());
      default -> {
        printError("internal error");
        System.err.print(Throwables.getStackTraceAsString(failure));
        yield ExitCodes.FAILURE;
      }
    };
  }

  public static String describeFileFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException file -> file.getFile() + " does not exist";
      case AccessDeniedException file -> file.getFile() + ": permission denied";
      case FileAlreadyExistsException file -> file.getFile() + " already exists";
      default -> String.valueOf(failure.getMessage());
    };
  }

  public static int getExitCode(TillerException failure) {
    return failure.isOutcomeUnknown() ? ExitCodes.OUTCOME_UNKNOWN : ExitCodes.FAILURE;
  }

  private static int printError(@Nullable String message) {
    Output.printProgress("tiller: " + message);
    return ExitCodes.FAILURE;
  }
}
