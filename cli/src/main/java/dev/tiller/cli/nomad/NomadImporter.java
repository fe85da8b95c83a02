package dev.tiller.cli.nomad;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.cli.nomad.syntax.HclReader;
import dev.tiller.cli.nomad.syntax.InputVariables;
import dev.tiller.cli.nomad.syntax.NomadJsonReader;
import dev.tiller.cli.nomad.syntax.SourceException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileException;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.server.jobspec.JobSpecParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/**
 * Converts Nomad job files. Read all of them first, so that a template can list a service of
 * another file. Each method throws {@link SourceException} for an invalid file.
 */
public final class NomadImporter {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(
              YAMLWriteFeature.MINIMIZE_QUOTES,
              YAMLWriteFeature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS,
              YAMLWriteFeature.LITERAL_BLOCK_STYLE,
              YAMLWriteFeature.INDENT_ARRAYS_WITH_INDICATOR)
          .disable(YAMLWriteFeature.SPLIT_LINES)
          .build();

  /** The converted jobs of one file, as YAML documents. */
  public record Conversion(String yaml, int jobCount, List<Finding> findings) {}

  /** A file that has been read. */
  public final class SourceFile {
    private final Block root;
    private final Findings findings = new Findings(sourcesByName);
    private final List<GroupConverter> groups = new ArrayList<>();

    private SourceFile(Block root) {
      this.root = root;
      for (Block job : root.listBlocks("job")) {
        NomadGroup.listGroups(job)
            .forEach(group -> groups.add(new GroupConverter(group, findings)));
      }
      if (groups.isEmpty()) {
        throw new SourceException(1, "the file has no job block");
      }
      groups.forEach(group -> group.addServices(services));
    }

    public Conversion convertJobs() {
      var yaml = new StringBuilder();
      for (GroupConverter group : groups) {
        ObjectNode job = group.convertGroup(services);
        String document = YAML.writeValueAsString(job);
        validateJob(document, group.getLine());
        yaml.append(document.replace("$(var.", "$$(var."));
      }
      UnreadConstructs.reportMembers(root, findings);
      return new Conversion(yaml.toString(), groups.size(), findings.listByLine());
    }

    private void validateJob(String document, int line) {
      try {
        JobFileEntry job = JobFileReader.parseJobs(document.getBytes(UTF_8), "job").getFirst();
        if (!jobNames.add(job.formatQualifiedName())) {
          findings.addUnsupported(line, "another group is also named %s; rename one", job.name());
        }
        var _ = JobSpecParser.parseJob(job.name(), job.definition());
      } catch (InvalidFieldException | JobFileException invalid) {
        findings.addUnsupported(
            line, "the converted job is invalid: %s", String.valueOf(invalid.getMessage()));
      }
    }
  }

  private final InputVariables variables;
  private final List<ServiceAddress> services = new ArrayList<>();
  private final Map<String, String> sourcesByName = new HashMap<>();
  private final Set<String> jobNames = new HashSet<>();

  public NomadImporter(InputVariables variables) {
    this.variables = variables;
  }

  /** {@code text} is the content of {@code file}, from whose directory {@code file()} reads. */
  public SourceFile readFile(Path file, String text) {
    try {
      return new SourceFile(
          text.stripLeading().startsWith("{")
              ? NomadJsonReader.readFile(text)
              : HclReader.readFile(file, text, variables));
    } catch (StackOverflowError _) {
      throw new SourceException(1, "blocks or expressions are nested too deeply");
    }
  }
}
