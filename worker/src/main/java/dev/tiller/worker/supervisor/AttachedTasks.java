package dev.tiller.worker.supervisor;

import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.Driver.RetainedTask;
import dev.tiller.worker.driver.SharedContent;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.AttachedTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes the tasks in {@link Attached} with each distinct template and text once. */
public final class AttachedTasks {
  private AttachedTasks() {}

  static Attached.Builder encodeTasks(List<RetainedTask> tasks) {
    Attached.Builder attached = Attached.newBuilder();
    Map<TaskTemplate, Integer> templateIndexes = new LinkedHashMap<>();
    for (RetainedTask task : tasks) {
      AttachedTask.Builder encoded =
          attached.addTasksBuilder().setLaunch(task.launch()).setReport(task.report());
      if (task.launch().hasTemplate()) {
        encoded.setTemplateIndex(assignIndex(templateIndexes, task.launch().getTemplate()));
        encoded.getLaunchBuilder().clearTemplate();
      }
    }
    Map<String, Integer> textIndexes = new LinkedHashMap<>();
    for (TaskTemplate template : templateIndexes.keySet()) {
      attached.addTemplates(
          SharedContent.mapTexts(
              template, text -> Integer.toString(assignIndex(textIndexes, text))));
    }
    return attached.addAllTexts(textIndexes.keySet());
  }

  public static List<RetainedTask> decodeTasks(Attached attached) {
    List<TaskTemplate> templates = new ArrayList<>();
    for (TaskTemplate template : attached.getTemplatesList()) {
      templates.add(
          SharedContent.internTemplate(
              SharedContent.mapTexts(template, text -> attached.getTexts(Integer.parseInt(text)))));
    }
    List<RetainedTask> tasks = new ArrayList<>();
    for (AttachedTask task : attached.getTasksList()) {
      TaskLaunch launch =
          task.hasTemplateIndex()
              ? task.getLaunch().toBuilder()
                  .setTemplate(templates.get(task.getTemplateIndex()))
                  .build()
              : SharedContent.internLaunch(task.getLaunch());
      tasks.add(new RetainedTask(launch, task.getReport()));
    }
    return tasks;
  }

  private static <T> int assignIndex(Map<T, Integer> indexes, T value) {
    return indexes.computeIfAbsent(value, _ -> indexes.size());
  }
}
