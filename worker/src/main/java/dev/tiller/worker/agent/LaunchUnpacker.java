package dev.tiller.worker.agent;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ChunkIndex;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.SharedContent;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;

/** Restores the templates of one connection's launches from the chunks that it has delivered. */
final class LaunchUnpacker {
  private final ChunkIndex chunks = new ChunkIndex();
  private final ObjectArrayList<ByteString> dataByEntry = new ObjectArrayList<>(0);

  // The tasks of one job share one template.
  private TaskTemplate lastPacked = TaskTemplate.getDefaultInstance();
  private TaskTemplate lastUnpacked = lastPacked;

  /**
   * Returns those of {@code launches} whose task {@code isNeeded}, unpacked. Must see every launch
   * of the connection.
   *
   * @throws RuntimeException if the gateway omitted a chunk that it has not sent before
   */
  List<TaskLaunch> unpackLaunches(List<TaskLaunch> launches, LongPredicate isNeeded) {
    List<TaskLaunch> unpacked = new ArrayList<>();
    for (TaskLaunch launch : launches) {
      boolean packed = !launch.getTemplate().getContentIds().isEmpty();
      if (isNeeded.test(launch.getTaskId())) {
        unpacked.add(packed ? unpackLaunch(launch) : SharedContent.internLaunch(launch));
      } else if (packed) {
        takeChunks(launch);
        evictChunks();
      }
    }
    return unpacked;
  }

  private void takeChunks(TaskLaunch launch) {
    Iterator<ByteString> supplied = launch.getContentsList().iterator();
    chunks.useChunks(
        ContentId.listIds(launch.getTemplate()),
        (id, entry) -> {
          dataByEntry.size(Math.max(dataByEntry.size(), entry + 1));
          dataByEntry.set(entry, SharedContent.internChunk(takeChunk(supplied, id)));
        });
  }

  private void evictChunks() {
    chunks.evictChunks(entry -> dataByEntry.set(entry, ByteString.EMPTY));
  }

  private TaskLaunch unpackLaunch(TaskLaunch launch) {
    takeChunks(launch);
    if (!launch.getTemplate().equals(lastPacked)) {
      lastUnpacked =
          SharedContent.internTemplate(
              PackedSpec.unpackTemplate(
                  launch.getTemplate(), id -> dataByEntry.get(chunks.findEntry(id))));
      lastPacked = launch.getTemplate();
    }
    evictChunks();
    return launch.toBuilder().clearContents().setTemplate(lastUnpacked).build();
  }

  private static ByteString takeChunk(Iterator<ByteString> supplied, ContentId id) {
    ByteString data = supplied.hasNext() ? supplied.next() : ByteString.EMPTY;
    if (!ContentId.hashData(data).equals(id)) {
      throw new IllegalArgumentException("content=%s is missing or has another hash".formatted(id));
    }
    return data;
  }
}
