package dev.tiller.cli.job;

import dev.tiller.cli.support.CommandException;
import dev.tiller.client.jobfile.VariableFiles;
import dev.tiller.client.json.InvalidFieldException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that give values to the variables of job files. */
public final class VariableOptions {
  @Option(
      names = "--var",
      paramLabel = "K=V",
      converter = Assignment.Converter.class,
      description = "The value of $(var.K) in job files. It overrides those of --var-file.")
  List<Assignment> assignments = new ArrayList<>();

  @Option(
      names = "--var-file",
      paramLabel = "FILE",
      description =
          "Variables, as YAML, JSON or lines of K=V. A later file overrides an earlier one.")
  List<Path> files = new ArrayList<>();

  public List<Path> getFiles() {
    return files;
  }

  public JobVariables readVariables() {
    Map<String, String> merged = new HashMap<>();
    for (Path file : files) {
      try {
        merged.putAll(VariableFiles.readVariables(file));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    Map<String, String> values = Assignment.toMap(assignments);
    for (String name : values.keySet()) {
      if (!VariableFiles.NAME.matcher(name).matches()) {
        throw new CommandException(
            "--var: the name %s must have only letters, digits, '_', '.' and '-', and start with a letter or '_'"
                .formatted(InvalidFieldException.quoteValue(name)));
      }
    }
    merged.putAll(values);
    return new JobVariables(merged);
  }
}
