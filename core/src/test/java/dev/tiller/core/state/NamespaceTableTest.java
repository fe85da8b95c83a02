package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.state.collections.IntTrie;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamespaceTableTest {
  private static JobState createJob(int index) {
    JobVersion.Builder version = JobVersion.newBuilder().setVersion(1);
    var resources = version.getSpecBuilder().setCount(1).getTaskBuilder().getResourcesBuilder();
    for (int kind = 0; kind < 16; kind++) {
      resources.setCpuMillis(1).addDevices(NamedCounts.createEntry(index + "_" + kind, 1));
    }
    Job record = Job.newBuilder().setVersion(1).build();
    return new JobState("job" + index, record, List.of(version.build()), IntTrie.empty(), null);
  }

  /** N1751. A copy of the 8,000 kinds would take about 1 MB. */
  @Test
  void changeOfAJobCopiesNoOtherKindOfDevice() {
    NamespaceTable base = NamespaceTable.EMPTY;
    for (int index = 0; index < 500; index++) {
      base = base.replaceJob("job" + index, null, createJob(index));
    }
    JobState job = createJob(0);
    // The first call loads the classes.
    var _ = base.addUsageChanges(base, base.replaceJob(job.name(), job, null));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    NamespaceTable fork = base.replaceJob(job.name(), job, null);
    NamespaceTable joined = base.addUsageChanges(base, fork);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(allocatedBytes).isLessThan(200_000);
    assertThat(joined.getUsage("default"))
        .isEqualTo(fork.getUsage("default"))
        .isNotEqualTo(base.getUsage("default"));
  }
}
