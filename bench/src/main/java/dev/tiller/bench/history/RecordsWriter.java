package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** Writes a history as JSON Lines, with times relative to the start of the measure phase. */
public final class RecordsWriter {
  private final JsonGenerator json;
  private final long originUs;

  private RecordsWriter(JsonGenerator json, long originUs) {
    this.json = json;
    this.originUs = originUs;
  }

  public static void writeRecords(History history, Path file) throws IOException {
    try (JsonGenerator json =
        TraceJson.MAPPER
            .writer()
            .withRootValueSeparator("")
            .createGenerator(Files.newBufferedWriter(file))) {
      var writer = new RecordsWriter(json, history.measureStartUs);
      history.requests.forEach(writer::writeRequest);
      history.jobs.values().forEach(job -> job.tasks.forEach(writer::writeTask));
      history.faults.forEach(writer::writeFault);
    }
  }

  private void writeRequest(RequestRecord request) {
    startRecord("request");
    json.writeNumberProperty("line", request.line);
    writeTime("send_us", request.sendUs);
    writeTime("ack_us", request.ackUs);
    json.writeNumberProperty("status", request.status);
    if (request.version != 0) {
      json.writeNumberProperty("version", request.version);
    }
    if (request.observed != null) {
      json.writePOJOProperty("observed", request.observed);
    }
    endRecord();
  }

  private void writeTask(TaskRecord task) {
    startRecord("task");
    json.writeStringProperty("job", task.jobId);
    json.writeStringProperty("slot", task.system ? task.worker.name() : String.valueOf(task.slot));
    json.writeNumberProperty("task_id", task.id);
    json.writeNumberProperty("revision", task.revision);
    json.writeStringProperty("worker", task.worker.name());
    if (task.gatewayId != 0) {
      json.writeNumberProperty("gateway", task.gatewayId);
    }
    writeTime("start_us", task.startUs);
    writeTime("stop_us", task.stopUs);
    json.writeStringProperty(
        "reason", task.isRunning() ? null : task.reason.name().toLowerCase(Locale.ROOT));
    if (task.endConfirmedUs != History.NEVER) {
      writeTime("confirmed_us", task.endConfirmedUs);
    }
    endRecord();
  }

  private void writeFault(FaultRecord fault) {
    startRecord("fault");
    json.writeNumberProperty("line", fault.line);
    if (fault.serverId != 0) {
      json.writeNumberProperty("server", fault.serverId);
    }
    writeTime("start_us", fault.startUs);
    writeTime("effective_us", fault.effectiveUs);
    writeTime("end_us", fault.endUs);
    writeTime("recovered_us", fault.recoveredUs);
    endRecord();
  }

  private void startRecord(String type) {
    json.writeStartObject();
    json.writeStringProperty("type", type);
  }

  private void endRecord() {
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void writeTime(String name, long timeUs) {
    if (timeUs == History.NEVER) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, timeUs - originUs);
    }
  }
}
