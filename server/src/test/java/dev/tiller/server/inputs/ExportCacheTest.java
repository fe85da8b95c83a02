package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.ExportedService;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.StopJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportCacheTest {
  private static final String EXPORT = "'count':0,'resources':{'ports':['http']},'export':{}";

  private final ExportCache cache = new ExportCache();
  private InputFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.raiseFeatureLevel();
    fixture.putJob("b", EXPORT);
    fixture.putJob("c", EXPORT);
  }

  private List<ExportedService> getServices(long nowNanos) {
    return cache.getServices(fixture.getState(), "default", nowNanos);
  }

  /** N1942. */
  @Test
  void changeOfAnotherJobRebuildsNoList() {
    List<ExportedService> services = getServices(0);
    cache.pollChangedNamespaces(fixture.getState(), 0);

    fixture.putJob("other", "'count':0");

    assertThat(cache.pollChangedNamespaces(fixture.getState(), 5_000_000_000L)).isEmpty();
    assertThat(getServices(5_000_000_000L)).isSameAs(services);
  }

  @Test
  void listFollowsNewWithdrawnAndPurgedExports() {
    assertThat(getServices(0)).extracting(ExportedService::job).containsExactly("b", "c");
    cache.pollChangedNamespaces(fixture.getState(), 0);

    fixture.putJob("a", EXPORT);
    fixture.putJob("b", "'count':0");
    assertThat(cache.pollChangedNamespaces(fixture.getState(), 1)).containsExactly("default");
    assertThat(getServices(1)).extracting(ExportedService::job).containsExactly("a", "c");

    fixture.decideCommand(
        Command.newBuilder().setStopJob(StopJob.newBuilder().setName("c").setPurge(true)));
    assertThat(getServices(2)).extracting(ExportedService::job).containsExactly("a");
  }
}
