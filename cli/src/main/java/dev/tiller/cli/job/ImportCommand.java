package dev.tiller.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.nomad.Finding;
import dev.tiller.cli.nomad.NomadImporter;
import dev.tiller.cli.nomad.NomadImporter.Conversion;
import dev.tiller.cli.nomad.NomadImporter.SourceFile;
import dev.tiller.cli.nomad.syntax.InputVariables;
import dev.tiller.cli.nomad.syntax.SourceException;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.jobfile.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and steps of {@code tiller job import}. */
final class ImportCommand {
  private static final String VARIABLE_PREFIX = "NOMAD_VAR_";

  /** A step that concerns one file. */
  private interface FileAction {
    void run() throws IOException;
  }

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A Nomad job file, in HCL or JSON.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--var",
      paramLabel = "K=V",
      converter = Assignment.Converter.class,
      description = "The value of a variable. It overrides --var-file and NOMAD_VAR_K.")
  List<Assignment> assignments = new ArrayList<>();

  @Option(
      names = "--var-file",
      paramLabel = "FILE",
      description = "Values of variables, in HCL or JSON.")
  List<Path> variableFiles = new ArrayList<>();

  @Option(
      names = {"-o", "--output-dir"},
      paramLabel = "DIR",
      description =
          "Write NAME.yaml there for each file, instead of printing. It replaces no file.")
  @Nullable Path outputDirectory;

  private int failedFileCount;
  private int incompleteFileCount;
  private int jobCount;

  int importFiles() {
    var importer = new NomadImporter(readVariables());
    Map<Path, SourceFile> sources = new LinkedHashMap<>();
    for (Path file : files) {
      runForFile(
          file, () -> sources.computeIfAbsent(file, _ -> importer.readFile(file, readText(file))));
    }
    sources.forEach(
        (file, source) -> runForFile(file, () -> writeJobs(file, source.convertJobs())));
    Output.printProgress(
        "imported %d jobs; of %d files, %d are incomplete and %d failed"
            .formatted(jobCount, files.size(), incompleteFileCount, failedFileCount));
    if (failedFileCount > 0) {
      return ExitCodes.FAILURE;
    }
    return incompleteFileCount > 0 ? ExitCodes.INCOMPLETE : ExitCodes.SUCCESS;
  }

  private InputVariables readVariables() {
    var variables = new InputVariables();
    System.getenv()
        .forEach((name, value) -> {
          if (name.startsWith(VARIABLE_PREFIX)) {
            variables.addArgument(name.substring(VARIABLE_PREFIX.length()), value);
          }
        });
    variableFiles.forEach(file -> runForFile(file, () -> variables.addFile(file, readText(file))));
    if (failedFileCount > 0) {
      throw new CommandException("a --var-file is invalid, so nothing was imported");
    }
    Assignment.toMap(assignments).forEach(variables::addArgument);
    return variables;
  }

  private static String readText(Path file) {
    try {
      if (Files.size(file) > JobFileReader.MAX_FILE_BYTES) {
        throw new CommandException(
            "%s exceeds %d bytes".formatted(file, JobFileReader.MAX_FILE_BYTES));
      }
      return TextFiles.readText(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void runForFile(Path file, FileAction action) {
    try {
      action.run();
    } catch (SourceException invalid) {
      Output.printProgress(
          "%s:%d: error: %s".formatted(file, invalid.getLine(), invalid.getMessage()));
      failedFileCount++;
    } catch (IOException | UncheckedIOException | CommandException failure) {
      Failures.reportFailure(failure);
      failedFileCount++;
    }
  }

  /** The findings are comments of the result too, so that a saved file does not lose them. */
  private void writeJobs(Path file, Conversion conversion) throws IOException {
    var text = new StringBuilder();
    for (Finding finding : conversion.findings()) {
      String message = finding.format(file.toString()).replaceAll("\\s+", " ");
      Output.printProgress(message);
      text.append("# ").append(Formats.escapeControlCharacters(message)).append('\n');
    }
    byte[] content = text.append(conversion.yaml()).toString().getBytes(UTF_8);
    if (outputDirectory == null) {
      Output.writeBytes(content);
    } else {
      String name =
          String.valueOf(file.getFileName()).replaceFirst("(\\.nomad)?(\\.hcl|\\.json)?$", "");
      Files.write(
          Files.createDirectories(outputDirectory).resolve(name + ".yaml"),
          content,
          StandardOpenOption.CREATE_NEW);
    }
    jobCount += conversion.jobCount();
    if (conversion.findings().stream()
        .anyMatch(finding -> finding.kind() == Finding.Kind.UNSUPPORTED)) {
      incompleteFileCount++;
    }
  }
}
