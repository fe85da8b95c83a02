package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.ExportedService;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.Namespace;
import dev.tiller.protocol.wire.TaskInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportSharesTest {
  private InputFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.raiseFeatureLevel();
    fixture.registerWorker("a");
    for (String name : List.of("large", "small")) {
      fixture.decideCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName(name)));
    }
  }

  private void exportJob(String name, String routes) {
    fixture.putJob(
        name,
        "'count':0,'resources':{'ports':['http']},'export':{'to':['default'],'routes':[%s]}"
            .formatted(routes));
  }

  private TaskInputs renderFile(String fields) {
    fixture.putJob("proxy", "'files':[{'path':'a','on_change':'none',%s}]".formatted(fields));
    InputFixture.Connection connection = fixture.subscribeToJob("proxy");
    fixture.sendAllInputs();
    return connection.messages.getLast();
  }

  /** U22. */
  @Test
  void oneNamespacesExportsDoNotFailTheFileOfAll() {
    exportJob("small/web", "'small.com'");
    for (int jobIndex = 0; jobIndex < 150; jobIndex++) {
      String prefix = "'large.com/%s/%d/".formatted("x".repeat(230), jobIndex);
      exportJob(
          "large/web" + jobIndex,
          IntStream.range(0, 32)
              .mapToObj(index -> prefix + index + "'")
              .collect(Collectors.joining(",")));
    }

    TaskInputs inputs = renderFile("'template':'{{#routes}}{{id}} {{host}}{{path}};{{/routes}}'");

    assertThat(inputs.getError()).isEmpty();
    assertThat(inputs.getFiles(0).getContent())
        .contains("small:web small.com/;", "large:web0 ")
        .hasSizeGreaterThan(500_000);
  }

  @Test
  void largestJobsLoseTasksBeforeAnyJobIsLeftOut() {
    var task = new ExportedService.Endpoint(1, 0, "w", "dc1", "127.0.0.1", 80);
    List<ExportedService> services =
        IntStream.of(10_000, 3, 5000, 0)
            .mapToObj(count ->
                new ExportedService(
                    "large",
                    "web" + count,
                    List.of(),
                    List.of(),
                    List.of(),
                    Collections.nCopies(count, task)))
            .toList();

    assertThat(ExportShares.limitNamespaces(services, 80_000))
        .map(service -> service.tasks().size())
        .containsExactly(995, 3, 995, 0);
  }

  /** U23: the route has every punctuation character that another namespace can supply. */
  @Test
  void exportedTextIsNoSyntaxInAnEnvFile() {
    exportJob("small/a._-z", "'a._-z/._~-/'");

    TaskInputs inputs =
        renderFile("'env':true,'template':'A={{#routes}}{{id}}@{{host}}{{path}}{{/routes}}'");

    assertThat(EnvFile.parseVariables(inputs.getFiles(0).getContent()))
        .isEqualTo(Map.of("A", "small:a._-z@a._-z/._~-/"));
  }
}
