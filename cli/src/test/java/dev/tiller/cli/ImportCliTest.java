package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportCliTest {
  private static final String JOB =
      """
      variable "greeting" {}

      job "hello" {
        type = "batch"
        group "run" {
          network { port "http" {} }
          task "run" {
            driver = "exec"
            config { command = "${NOMAD_TASK_DIR}/run.sh" }
            template {
              destination = "local/run.sh"
              perms       = "755"
              data        = <<-EOT
                #!/bin/sh
                echo "${var.greeting} $NOMAD_ALLOC_INDEX $WORD $${NOMAD_PORT_http:+port}"
              EOT
            }
            template {
              destination = "secrets/env"
              env         = true
              data        = "WORD={{ key `words/first` }}"
            }
            %s
          }
        }
      }
      """;

  @Test
  void importedJobRunsAndTheExitStatusTellsWhatIsMissing(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--base-port=" + FreePorts.findBasePort(200))) {
      Cli cli = cluster.cli;
      Path source = cli.writeFile("hello.nomad.hcl", JOB.formatted("").replace("\n", "\r\n"));
      Path jobs = directory.resolve("jobs");

      assertThat(cli.runCommand("job", "import", source).stderr())
          .contains("hello.nomad.hcl:15: error: the variable greeting has no value");
      cli.runSuccessfully("job", "import", "--var", "greeting=hi", "-o", jobs, source);
      cli.runSuccessfully("secret", "put", "words-first", "--file", cli.writeFile("word", "there"));
      cli.runSuccessfully("job", "run", "--wait", jobs.resolve("hello.yaml"));
      String taskId = cli.readJson("task", "list").get(0).get("id").asString();
      assertThat(cli.runSuccessfully("task", "logs", taskId)).isEqualTo("hi 0 there port\n");

      String saved = Files.readString(jobs.resolve("hello.yaml"));
      assertThat(
              cli.runCommand("job", "import", "--var", "greeting=bye", "-o", jobs, source)
                  .exitCode())
          .isEqualTo(ExitCodes.FAILURE);
      assertThat(jobs.resolve("hello.yaml")).hasContent(saved);
      Cli.Result incomplete =
          cli.runCommand(
              "job",
              "import",
              "--var",
              "greeting=hi",
              cli.writeFile("b.hcl", JOB.formatted("vault {}")));
      assertThat(incomplete.exitCode()).isEqualTo(ExitCodes.INCOMPLETE);
      assertThat(incomplete.stdout()).contains("b.hcl:23: not imported: task.vault", "name: hello");
    }
  }
}
