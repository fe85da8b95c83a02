package dev.tiller.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Writes results to standard output, as text or JSON, and progress to standard error. */
public final class Output {
  /** Unlike {@code System.out}, it reports why a write failed. */
  private static final OutputStream STANDARD_OUTPUT = new FileOutputStream(FileDescriptor.out);

  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  private boolean hasPrintedResult;

  /** Prints {@code result} as one line of JSON, or else the lines that {@code text} returns. */
  public void printResult(Object result, Supplier<String> text) {
    hasPrintedResult = true;
    writeBytes(
        (json ? Formats.escapeJson(ApiJson.MAPPER.writeValueAsString(result)) + "\n" : text.get())
            .getBytes(UTF_8));
  }

  public <T> void printRows(List<T> items, Table<T> table) {
    printResult(items, () -> table.renderRows(items));
  }

  public void printMessage(Object result, String message) {
    printResult(result, () -> Formats.escapeControlCharacters(message) + "\n");
  }

  public boolean isJson() {
    return json;
  }

  public boolean hasPrintedResult() {
    return hasPrintedResult;
  }

  public static void writeBytes(byte[] data) {
    try {
      STANDARD_OUTPUT.write(data);
    } catch (IOException failure) {
      if ("Broken pipe".equals(failure.getMessage())) {
        // As in `tiller task list | head`, where other programs die silently of SIGPIPE.
        System.exit(ExitCodes.BROKEN_PIPE);
      }
      throw new CommandException("cannot write to standard output: " + failure.getMessage());
    }
  }

  public static void printProgress(String message) {
    System.err.println(Formats.escapeControlCharacters(message));
  }
}
