package dev.tiller.protocol.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.EnvFile;
import dev.tiller.protocol.wire.FileVariance;
import org.junit.jupiter.api.Test;

class FileVariancesTest {
  @Test
  void placeholderBetweenAdjacentTaskIdsIsKept() {
    String placeholder = EnvFile.createPlaceholder(":A");
    String marked =
        FileVariances.markTaskId(1)
            + FileVariances.markTaskId(2)
            + placeholder
            + FileVariances.markTaskId(3);
    FileVariance.Builder variance = FileVariance.newBuilder();

    assertThat(FileVariances.removeMarks(marked, variance)).isEqualTo("12" + placeholder + "3");
    assertThat(variance.getTaskIdOffsetsList()).containsExactly(0, 1, 1, 2, 8, 9);
  }
}
