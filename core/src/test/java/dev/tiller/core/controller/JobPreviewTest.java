package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.api.Test;
import dev.tiller.core.state.ClusterState;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import java.util.concurrent.CancellationException;

class JobPreviewTest {
  @Test
  void previewEndsOnceItIsCancelled() {
    JobSpec spec = JobSpec.newBuilder().setName("large").setCount(60_000).build();

    assertThatThrownBy(() -> JobPreview.previewJob(ClusterState.EMPTY, spec, 1, () -> { throw new CancellationException(); }))
        .isInstanceOf(CancellationException.class);
  }
}
