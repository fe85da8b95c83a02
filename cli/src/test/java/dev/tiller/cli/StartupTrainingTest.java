package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StartupTrainingTest {
  @Test
  void everyCommandSucceedsAgainstTheStubServer() throws IOException {
    assertThat(StartupTraining.runCommands()).isEmpty();
  }
}
