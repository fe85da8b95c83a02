package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceEvent.AddWorkers;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import java.util.TreeMap;

/** A worker; {@code index} is its position in {@link History#workers}. */
public record WorkerRecord(int index, String name, AddWorkers group, long addedUs) {
  public WorkerInfo createInfo() {
    var info =
        WorkerInfo.newBuilder()
            .setName(name)
            .setDatacenter(group.datacenter())
            .setAddress("127.0.0.1")
            .setFirstPort(20_000)
            .setPortCount(10_000)
            .setCpuMillis(group.cpu())
            .setMemoryMib(group.memoryMb())
            .addAttributes(Capabilities.createAttribute(Capabilities.INPUTS))
            .addAttributes(Capabilities.createAttribute(Capabilities.PROMISES));
    if (group.gpus() > 0) {
      info.addAttributes(Capabilities.createAttribute(Capabilities.DEVICES));
    }
    for (int number = 0; number < group.gpus(); number++) {
      info.addDevices(Device.newBuilder().setKind("gpu").setPath("/dev/gpu" + number));
    }
    new TreeMap<>(group.meta())
        .forEach((key, value) ->
            info.addAttributes(Variable.newBuilder().setName("meta." + key).setValue(value)));
    return info.build();
  }
}
