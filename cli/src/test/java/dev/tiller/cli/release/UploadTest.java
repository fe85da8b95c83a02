package dev.tiller.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.release.JobDirectory.LocalJob;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadTest {
  @Test
  void partsAreBoundedInJobsBytesAndDifferentImages() {
    assertThat(listPartSizes(1_200, 100, 1)).containsExactly(500, 500, 200);
    assertThat(listPartSizes(5, 200 << 10, 1)).containsExactly(2, 2, 1);
    assertThat(listPartSizes(70, 100, 70)).containsExactly(32, 32, 6);
  }

  private static List<Integer> listPartSizes(int jobCount, int jsonBytes, int imageCount) {
    List<Integer> sizes = new ArrayList<>(List.of(0));
    var part = new Upload.Part();
    for (int index = 0; index < jobCount; index++) {
      String name = "job-" + index;
      JobDefinition job = JobDefinition.builder(name).image("app:" + index % imageCount).build();
      var local = new LocalJob(name, Path.of(name), new UploadedJob(job, ""), jsonBytes);
      if (!part.hasRoomFor(local)) {
        part = new Upload.Part();
        sizes.add(0);
      }
      part.addJob(local);
      sizes.add(sizes.removeLast() + 1);
    }
    return sizes;
  }
}
