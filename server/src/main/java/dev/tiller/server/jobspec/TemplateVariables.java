package dev.tiller.server.jobspec;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.GangPeers;
import dev.tiller.server.templates.FileTemplate;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;

/** Refuses a template that reads a variable which no task of its job can have. */
final class TemplateVariables {
  private static final List<String> COMMON_NAMES =
      List.of(
          "TILLER_COUNT",
          "TILLER_DATACENTER",
          "TILLER_FENCING_TOKEN",
          "TILLER_JOB",
          "TILLER_JOB_VERSION",
          "TILLER_NAMESPACE",
          "TILLER_SLOT",
          "TILLER_TASK_DIR",
          "TILLER_WORKER",
          "TILLER_WORKER_ADDRESS");

  private TemplateVariables() {}

  static void checkNames(JobSpec spec) {
    for (int index = 0; index < spec.getTask().getFilesCount(); index++) {
      InlineFile file = spec.getTask().getFiles(index);
      if (!file.getReadsVariables()) {
        continue;
      }
      SortedSet<String> unknownNames = new FileTemplate(file.getContent()).getVariableNames();
      unknownNames.removeAll(listNames(spec));
      if (!unknownNames.isEmpty()) {
        throw new InvalidFieldException(
            "files[%d].template".formatted(index),
            ("{{env.%s}} is not in the job's env, secrets or parameters, and Tiller sets no such"
                    + " variable for this job")
                .formatted(unknownNames.getFirst()));
      }
    }
  }

  private static SortedSet<String> listNames(JobSpec spec) {
    TaskTemplate task = spec.getTask();
    SortedSet<String> names = new TreeSet<>(COMMON_NAMES);
    task.getEnvList().forEach(variable -> names.add(variable.getName()));
    task.getSecretsList().forEach(secret -> names.add(secret.getName()));
    names.addAll(spec.getParameters().getRequiredList());
    names.addAll(spec.getParameters().getOptionalList());
    for (String port : task.getResources().getPortNamesList()) {
      names.add(formatName("TILLER_PORT", port));
      names.add(formatName("TILLER_HOST_PORT", port));
      if (spec.getGang()) {
        names.add(formatName(GangPeers.VARIABLE_NAME, port));
      }
    }
    if (spec.getGang()) {
      names.add(GangPeers.VARIABLE_NAME);
    }
    task.getResources()
        .getDevicesList()
        .forEach(request -> names.add(formatName("TILLER_DEVICE", request.getName())));
    return names;
  }

  private static String formatName(String prefix, String suffix) {
    return prefix + "_" + suffix.toUpperCase(Locale.ROOT).replace('-', '_');
  }
}
