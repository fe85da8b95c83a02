package dev.tiller.client.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.JobStatus;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnknownStatusTest {
  @Test
  @ExpectedToFail("N321: one unknown status makes a whole list unreadable")
  void clientReadsAStatusOfANewerServer() {
    assertThat(ApiJson.MAPPER.readValue("[\"running\", \"paused\"]", JobStatus[].class))
        .hasSize(2)
        .startsWith(JobStatus.RUNNING);
  }
}
