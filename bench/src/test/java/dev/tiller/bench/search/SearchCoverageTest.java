package dev.tiller.bench.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The search finds no bug in a feature that it does not generate, so each new one needs a draw. */
class SearchCoverageTest {
  private final Set<String> missingFields = new TreeSet<>();

  @Test
  void jobGroupsSetEveryFieldOfAJob() {
    addFieldsRecursively(JobSpec.getDescriptor());
    // The servers derive these.
    missingFields.removeAll(
        List.of(
            "tiller.JobSpec.restart_id",
            "tiller.Placement.host_volume_namespace",
            "tiller.Variable.is_argument",
            "tiller.TaskTemplate.content_ids",
            "tiller.TaskTemplate.content_bytes"));

    for (int seed = 0; seed < 500; seed++) {
      new JobGroup("g0", List.of("default"), new Draws(seed, 0.0002), List.of())
          .createSpecs()
          .forEach(this::recordFields);
    }

    assertThat(missingFields).isEmpty();
  }

  @Test
  void workloadsSubmitEveryKindOfCommand() {
    addFields(Command.getDescriptor().getRealOneofs().getFirst().getFields());
    addFields(ReleaseCommand.getDescriptor().getRealOneofs().getFirst().getFields());
    addFields(WorkerBatch.getDescriptor().getFields());
    addFields(WorkerInfo.getDescriptor().getFields());
    // The log executes these, outside the controller.
    missingFields.removeAll(
        List.of(
            "tiller.Command.add_server",
            "tiller.Command.remove_server",
            "tiller.Command.transfer_leader"));
    double scale = 0.002;
    InProcessCluster.Checkpoint checkpoint = ReferenceState.buildCheckpoint(scale, false);

    for (int seed = 0; seed < 2_000 && !missingFields.isEmpty(); seed++) {
      var workload = new Workload(checkpoint, scale, seed, new StepRecorder(seed));
      workload.getCluster().commandObserver = this::recordFields;
      workload.runActions(20);
    }

    assertThat(missingFields).isEmpty();
  }

  private void addFields(List<FieldDescriptor> fields) {
    fields.forEach(field -> missingFields.add(field.getFullName()));
  }

  private void addFieldsRecursively(Descriptor message) {
    addFields(message.getFields());
    message.getFields().stream()
        .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
        .forEach(field -> addFieldsRecursively(field.getMessageType()));
  }

  private void recordFields(Message message) {
    message
        .getAllFields()
        .forEach((field, value) -> {
          missingFields.remove(field.getFullName());
          for (Object element : value instanceof List<?> list ? list : List.of(value)) {
            if (element instanceof Message nested) {
              recordFields(nested);
            }
          }
        });
  }
}
