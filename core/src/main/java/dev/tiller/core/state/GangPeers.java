package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Lists the addresses of the tasks that were placed together with one task of a gang. */
public final class GangPeers {
  /** Has the workers' addresses. With a port's name as its suffix, it also has that port. */
  public static final String VARIABLE_NAME = "TILLER_PEERS";

  private GangPeers() {}

  /**
   * Returns the variables for {@code task}, or null if the slot or the worker of a peer is gone. A
   * peer that has already ended is listed too. It visits every slot.
   */
  public static @Nullable List<Variable> listVariables(
      ClusterState state, JobState job, int slotIndex, Task task, List<String> portNames) {
    var addresses = new StringJoiner(",");
    List<StringJoiner> endpoints = portNames.stream().map(_ -> new StringJoiner(",")).toList();
    for (int index = 0; index < task.getGangSize(); index++) {
      long taskId = task.getId() - slotIndex + index;
      Slot slot = Objects.requireNonNullElse(job.slots().get(index), Slot.getDefaultInstance());
      boolean isLive = slot.getTask().getId() == taskId;
      TaskEnd end = slot.getLastEnd();
      WorkerState worker =
          state.findWorker(isLive ? slot.getTask().getWorkerId() : end.getWorkerId());
      List<Integer> ports = isLive ? slot.getTask().getPortsList() : end.getPortsList();
      if ((!isLive && end.getTaskId() != taskId)
          || worker == null
          || ports.size() != portNames.size()) {
        return null;
      }
      String address = worker.info().getAddress();
      addresses.add(address);
      String host = address.contains(":") ? "[" + address + "]" : address;
      for (int position = 0; position < ports.size(); position++) {
        endpoints.get(position).add(host + ":" + ports.get(position));
      }
    }
    List<Variable> variables = new ArrayList<>();
    variables.add(createVariable(VARIABLE_NAME, addresses));
    for (int position = 0; position < portNames.size(); position++) {
      String suffix = portNames.get(position).toUpperCase(Locale.ROOT).replace('-', '_');
      variables.add(createVariable(VARIABLE_NAME + "_" + suffix, endpoints.get(position)));
    }
    return variables;
  }

  private static Variable createVariable(String name, StringJoiner value) {
    return Variable.newBuilder().setName(name).setValue(value.toString()).build();
  }
}
