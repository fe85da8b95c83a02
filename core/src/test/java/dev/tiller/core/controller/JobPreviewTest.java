package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class JobPreviewTest {
  @Test
  void previewEndsOnceItIsCancelled() {
    JobSpec spec = JobSpec.newBuilder().setName("large").setCount(60_000).build();

    assertThatThrownBy(() ->
            JobPreview.previewJob(
                ClusterState.EMPTY,
                spec,
                1,
                () -> {
                  throw new CancellationException();
                }))
        .isInstanceOf(CancellationException.class);
  }
}
