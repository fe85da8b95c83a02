package dev.tiller.core.controller;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import java.util.ArrayList;
import java.util.List;

/** Splits a gateway's batch, so that an item that cannot be decided fails no other. */
final class BatchParts {
  private BatchParts() {}

  /** Returns one batch for each registration, renewal, report and disconnection. */
  static List<WorkerBatch> splitBatch(WorkerBatch batch) {
    List<WorkerBatch> parts = new ArrayList<>();
    for (FieldDescriptor field : batch.getAllFields().keySet()) {
      for (int index = 0;
          field.isRepeated() && index < batch.getRepeatedFieldCount(field);
          index++) {
        for (Object item : splitItem(batch.getRepeatedField(field, index))) {
          parts.add(WorkerBatch.newBuilder().addRepeatedField(field, item).build());
        }
      }
    }
    return parts;
  }

  private static List<?> splitItem(Object item) {
    return item instanceof WorkerReports reports
        ? reports.getReportsList().stream()
            .map(report -> reports.toBuilder().clearReports().addReports(report).build())
            .toList()
        : List.of(item);
  }
}
