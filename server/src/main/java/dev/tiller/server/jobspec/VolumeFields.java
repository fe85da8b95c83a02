package dev.tiller.server.jobspec;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpecOrBuilder;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.core.model.Volumes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and formats a job's {@code volumes}. */
final class VolumeFields {
  private static final int MAX_VOLUME_COUNT = 16;

  private VolumeFields() {}

  /** {@code task} must already have its image. */
  static void parseVolumes(JobDefinition job, TaskTemplate.Builder task) {
    List<VolumeMount> volumes =
        Fields.parseList("volumes", job.volumes(), MAX_VOLUME_COUNT, VolumeFields::parseVolume);
    for (VolumeMount volume : volumes) {
      String field = appendIndex("volumes", task.getVolumesCount()) + ".path";
      if (task.getImage().isEmpty() && VolumeMounts.isInSystemDirectory(volume)) {
        throw new InvalidFieldException(field, "is in a system directory, which requires an image");
      }
      task.addVolumes(volume);
    }
  }

  /** Refuses the fields that would start tasks in short-lived slots, each with a new volume. */
  static void checkSlotVolumes(JobDefinition job, JobSpecOrBuilder spec) {
    if (Volumes.hasSlotVolume(spec)) {
      String reason = "cannot be combined with a volume that has a name";
      int maxSurge = spec.getUpdate().getMaxSurge();
      Fields.requireAbsent("update.max_surge", maxSurge == 0 ? null : maxSurge, reason);
      Fields.requireAbsent("surge_after", job.surgeAfter(), reason);
      Fields.requireAbsent("schedule", job.schedule(), reason);
      Fields.requireAbsent("parameters", job.parameters(), reason);
    }
  }

  static @Nullable List<JobDefinition.Volume> formatVolumes(TaskTemplate task) {
    return JobSpecFormatter.omitEmpty(
        task.getVolumesList().stream()
            .map(volume ->
                new JobDefinition.Volume(
                    volume.hasName() ? volume.getName() : null,
                    volume.hasName() ? null : volume.getHostVolume(),
                    volume.getPath(),
                    volume.getReadOnly(),
                    emptyToNull(volume.getSubPath())))
            .toList());
  }

  private static String parseSubPath(String field, String text) {
    String path = Fields.parseText(field, text, 255).replaceAll("^\\./|/$", "");
    if (!TaskPaths.isValidRelativePath(path)) {
      throw new InvalidFieldException(
          field, "expected a path inside the volume, such as app/data, found " + quoteValue(text));
    }
    return path;
  }

  private static VolumeMount parseVolume(String field, JobDefinition.Volume volume) {
    String text = Fields.requirePresent(field + ".path", volume.path());
    String path = text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
    String root = path.startsWith("/") ? "/" : "";
    if ((volume.name() == null) == (volume.hostVolume() == null)) {
      throw new InvalidFieldException(field, "needs either name or host_volume");
    }
    VolumeMount.Builder mount = VolumeMount.newBuilder();
    if (volume.name() != null) {
      mount.setName(Fields.parseName(field + ".name", volume.name()));
    } else {
      mount.setHostVolume(Fields.parseName(field + ".host_volume", volume.hostVolume()));
    }
    if (volume.subPath() != null) {
      mount.setSubPath(parseSubPath(field + ".sub_path", volume.subPath()));
    }
    return mount
        .setPath(
            root
                + TaskTemplateParser.parseRelativePath(
                    field + ".path", path.substring(root.length())))
        .setReadOnly(Boolean.TRUE.equals(volume.readOnly()))
        .build();
  }
}
