package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.cli.nomad.syntax.SourceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A task group, which becomes one Tiller job.
 *
 * @param name that of the Tiller job
 * @param tasks the main task first, and then the others in their order
 */
record NomadGroup(String name, Block job, Block group, List<Block> tasks) {
  /** A task outside a group is a group of its own, as in Nomad. */
  static List<NomadGroup> listGroups(Block job) {
    List<Block> groups = job.listBlocks("group");
    List<Block> bareTasks = job.listBlocks("task");
    String jobName = job.getText("id", job.getLabel());
    var _ = job.findText("name");
    boolean isSingle = groups.size() + bareTasks.size() == 1;
    List<NomadGroup> result = new ArrayList<>();
    for (Block group : groups) {
      String name = isSingle ? jobName : jobName + "-" + group.getLabel();
      result.add(new NomadGroup(toName(name), job, group, orderTasks(group)));
    }
    for (Block task : bareTasks) {
      String name = isSingle ? jobName : jobName + "-" + task.getLabel();
      result.add(new NomadGroup(toName(name), job, task.getBlock("group"), List.of(task)));
    }
    if (result.isEmpty()) {
      throw new SourceException(job.getLine(), "the job has no group");
    }
    return result;
  }

  /** Replaces the characters that Tiller's names cannot have. */
  static String toName(String text) {
    return text.replaceAll("[^A-Za-z0-9._-]+", "-").replaceAll("^[._-]+|-+$", "");
  }

  /** The main task is the leader, or else the first without a lifecycle. */
  private static List<Block> orderTasks(Block group) {
    List<Block> tasks = new ArrayList<>(group.listBlocks("task"));
    Block main =
        tasks.stream()
            .min(
                Comparator.comparing((Block task) -> !task.isTrue("leader"))
                    .thenComparing(task -> !task.listBlocks("lifecycle").isEmpty()))
            .orElseThrow(() -> new SourceException(group.getLine(), "the group has no task"));
    var _ = main.isTrue("leader");
    tasks.remove(main);
    tasks.addFirst(main);
    return tasks;
  }

  Block getMainTask() {
    return tasks.getFirst();
  }

  String getNomadType() {
    return job.getText("type", "service");
  }

  boolean isBatch() {
    return getNomadType().endsWith("batch");
  }

  static boolean isContainer(Block task) {
    return task.getBlock("config").findText("image") != null;
  }

  /** Returns the blocks of {@code type} in the job, the group and each task, in that order. */
  List<Block> listBlocks(String type) {
    return Stream.concat(Stream.of(job, group), tasks.stream())
        .flatMap(parent -> parent.listBlocks(type).stream())
        .toList();
  }
}
