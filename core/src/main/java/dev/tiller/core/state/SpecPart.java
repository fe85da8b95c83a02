package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.Affinity;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Label;
import dev.tiller.core.model.Parameters;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.TaskTemplate;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A field of a spec whose size the user chooses. A job's versions hold each value of a part once,
 * in the heap and in snapshots, and are charged for it once. All other fields have a fixed size.
 */
public final class SpecPart<T> {
  /** The objects of one string in a list. */
  static final int ELEMENT_BYTES = 56;

  /** Snapshots refer to a part by its index in this list, so a new one goes to the end. */
  public static final List<SpecPart<?>> ALL =
      List.of(
          new SpecPart<>(
              JobSpec::getTask,
              JobSpec.Builder::setTask,
              JobSpec.Builder::clearTask,
              SpecPart::chargeTask),
          new SpecPart<>(
              JobSpec::getPlacement,
              JobSpec.Builder::setPlacement,
              JobSpec.Builder::clearPlacement,
              SpecPart::chargePlacement),
          new SpecPart<>(
              JobSpec::getSchedule,
              JobSpec.Builder::setSchedule,
              JobSpec.Builder::clearSchedule,
              schedule -> chargeMessage(schedule, 0)),
          new SpecPart<>(
              JobSpec::getParameters,
              JobSpec.Builder::setParameters,
              JobSpec.Builder::clearParameters,
              SpecPart::chargeParameters),
          new SpecPart<>(
              JobSpec::getExport,
              JobSpec.Builder::setExport,
              JobSpec.Builder::clearExport,
              SpecPart::chargeExport),
          // Each version has its own array of references to the elements of the following lists.
          new SpecPart<List<String>>(
              JobSpec::getTagsList,
              JobSpec.Builder::addAllTags,
              JobSpec.Builder::clearTags,
              tags -> chargeStrings(tags, 2)),
          // Also in the index of dependents, and the children that the job awaits.
          new SpecPart<List<String>>(
              JobSpec::getDependsOnList,
              JobSpec.Builder::addAllDependsOn,
              JobSpec.Builder::clearDependsOn,
              names -> chargeStrings(names, 7)),
          new SpecPart<>(
              JobSpec::getLabelsList,
              JobSpec.Builder::addAllLabels,
              JobSpec.Builder::clearLabels,
              SpecPart::chargeLabels),
          new SpecPart<>(
              JobSpec::getAffinitiesList,
              JobSpec.Builder::addAllAffinities,
              JobSpec.Builder::clearAffinities,
              SpecPart::chargeAffinities));

  private final Function<JobSpec, T> getValue;
  private final BiConsumer<JobSpec.Builder, T> addValue;
  private final Consumer<JobSpec.Builder> clearValue;
  private final ToLongFunction<T> chargeValue;
  private final T emptyValue;

  private SpecPart(
      Function<JobSpec, T> getValue,
      BiConsumer<JobSpec.Builder, T> addValue,
      Consumer<JobSpec.Builder> clearValue,
      ToLongFunction<T> chargeValue) {
    this.getValue = getValue;
    this.addValue = addValue;
    this.clearValue = clearValue;
    this.chargeValue = chargeValue;
    this.emptyValue = getValue.apply(JobSpec.getDefaultInstance());
  }

  /**
   * Returns the index of the last of {@code versions} with the value that {@code spec} has, or -1.
   * An empty value is never found, because it equals an absent one, whose hash differs.
   */
  public int findEqualValue(JobSpec spec, List<JobVersion> versions) {
    T value = getValue.apply(spec);
    if (value.equals(emptyValue)) {
      return -1;
    }
    int index = versions.size() - 1;
    while (index >= 0 && !value.equals(getValue.apply(versions.get(index).getSpec()))) {
      index--;
    }
    return index;
  }

  /** Makes {@code target} refer to the value of {@code source}. */
  public void copyValue(JobSpec source, JobSpec.Builder target) {
    clearValue.accept(target);
    addValue.accept(target, getValue.apply(source));
  }

  public void clearValue(JobSpec.Builder spec) {
    clearValue.accept(spec);
  }

  long chargeValue(JobSpec spec) {
    return chargeValue.applyAsLong(getValue.apply(spec));
  }

  /** A string takes up to two bytes of heap for each serialized one. */
  private static long chargeMessage(MessageLite message, long elementCount) {
    return 2L * message.getSerializedSize() + elementCount * ELEMENT_BYTES;
  }

  private static long chargeStrings(List<String> strings, long elementsPerString) {
    long byteCount = strings.size() * elementsPerString * ELEMENT_BYTES;
    for (int index = 0; index < strings.size(); index++) {
      byteCount += 2L * strings.get(index).length();
    }
    return byteCount;
  }

  private static long chargeTask(TaskTemplate task) {
    Resources resources = task.getResources();
    long elementCount =
        task.getCommandCount()
            + 3L * (task.getEnvCount() + task.getFilesCount() + task.getSecretsCount())
            + task.getCapAddCount()
            + task.getCapDropCount()
            + resources.getPortNamesCount()
            + 3L * resources.getPortMappingsCount()
            + 2L * (resources.getDevicesCount() + resources.getClusterResourcesCount())
            + 4L * (task.getArtifactsCount() + task.getVolumesCount())
            + task.getHealthCheck().getCommandCount();
    for (AuxiliaryCommand command :
        Iterables.concat(task.getInitCommandsList(), task.getSidecarsList())) {
      elementCount += 4 + command.getCommandCount() + 3L * command.getEnvCount();
    }
    return chargeMessage(task, elementCount) - task.getContentIds().size();
  }

  /** While a job is blocked, the leader also indexes its class of workers by the values. */
  private static long chargePlacement(Placement placement) {
    long elementCount = 3L * placement.getDatacentersCount();
    for (Constraint constraint : placement.getConstraintsList()) {
      elementCount += 3 + 3L * constraint.getValuesCount();
    }
    return chargeMessage(placement, elementCount);
  }

  private static long chargeParameters(Parameters parameters) {
    return chargeMessage(
        parameters, (long) parameters.getRequiredCount() + parameters.getOptionalCount());
  }

  static long chargeExport(Export export) {
    return export.getSerializedSize() == 0
        ? 0
        : chargeMessage(export, RouteClaims.countElements(export));
  }

  private static long chargeLabels(List<Label> labels) {
    long byteCount = 0;
    for (Label label : labels) {
      byteCount += chargeMessage(label, 4);
    }
    return byteCount;
  }

  private static long chargeAffinities(List<Affinity> affinities) {
    long byteCount = 0;
    for (Affinity affinity : affinities) {
      byteCount += chargeMessage(affinity, 6L + affinity.getCondition().getValuesCount());
    }
    return byteCount;
  }
}
