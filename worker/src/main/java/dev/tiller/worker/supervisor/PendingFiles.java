package dev.tiller.worker.supervisor;

import dev.tiller.core.model.InlineFile;
import dev.tiller.worker.wire.UpdateFiles;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Coalesces the updates of one task's files, so that a backlog holds one version of each. */
public final class PendingFiles {
  private PendingFiles() {}

  public static UpdateFiles mergeUpdates(UpdateFiles older, UpdateFiles newer) {
    Map<String, InlineFile> files = new LinkedHashMap<>();
    Stream.concat(older.getFilesList().stream(), newer.getFilesList().stream())
        .forEach(file -> files.put(file.getPath(), file));
    Set<String> signals = new LinkedHashSet<>(older.getSignalsList());
    signals.addAll(newer.getSignalsList());
    return UpdateFiles.newBuilder()
        .setTaskId(newer.getTaskId())
        .addAllFiles(files.values())
        .addAllSignals(signals)
        .addAllSecretValues(newer.getSecretValuesList())
        .build();
  }
}
