package dev.tiller.worker.supervisor.exec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamespacePermitsTest {
  @Test
  void namespaceCannotTakeAllPermits() {
    var permits = new NamespacePermits(80);

    assertThat(IntStream.range(0, 100).filter(_ -> permits.tryAcquire("busy")).count())
        .isEqualTo(64);
    permits.releasePermit("busy");
    assertThat(permits.tryAcquire("busy")).isTrue();
    assertThat(permits.tryAcquire("other")).isTrue();
  }
}
