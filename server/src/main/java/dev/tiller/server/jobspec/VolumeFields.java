package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and formats a job's {@code volumes}. */
final class VolumeFields {
  private static final int MAX_VOLUME_COUNT = 16;

  private VolumeFields() {}

  /** {@code task} must already have its image and files. */
  static void parseVolumes(JobDefinition job, TaskTemplate.Builder task) {
    List<VolumeMount> volumes =
        Fields.parseList("volumes", job.volumes(), MAX_VOLUME_COUNT, VolumeFields::parseVolume);
    if (volumes.isEmpty()) {
      return;
    }
    List<String> paths = new ArrayList<>();
    task.getFilesList().stream().map(InlineFile::getPath).forEach(paths::add);
    for (VolumeMount volume : volumes) {
      String field = appendIndex("volumes", task.getVolumesCount()) + ".path";
      if (task.getImage().isEmpty() && VolumeMounts.isInSystemDirectory(volume)) {
        throw new InvalidFieldException(field, "is in a system directory, which requires an image");
      }
      for (String other : paths) {
        if (TaskTemplateParser.arePathsNested(volume.getPath(), other)) {
          throw new InvalidFieldException(field, "conflicts with the path " + quoteValue(other));
        }
      }
      paths.add(volume.getPath());
      task.addVolumes(volume);
    }
  }

  static @Nullable List<JobDefinition.Volume> formatVolumes(TaskTemplate task) {
    return JobSpecFormatter.omitEmpty(
        task.getVolumesList().stream()
            .map(volume ->
                new JobDefinition.Volume(
                    volume.getHostVolume(), volume.getPath(), volume.getReadOnly()))
            .toList());
  }

  private static VolumeMount parseVolume(String field, JobDefinition.Volume volume) {
    String path =
        Fields.requirePresent(field + ".path", volume.path()).replaceFirst("(?<=.)/$", "");
    String root = path.startsWith("/") ? "/" : "";
    return VolumeMount.newBuilder()
        .setHostVolume(Fields.parseName(field + ".host_volume", volume.hostVolume()))
        .setPath(
            root
                + TaskTemplateParser.parseRelativePath(
                    field + ".path", path.substring(root.length())))
        .setReadOnly(Boolean.TRUE.equals(volume.readOnly()))
        .build();
  }
}
