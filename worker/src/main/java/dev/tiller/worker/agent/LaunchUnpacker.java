package dev.tiller.worker.agent;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ContentCache;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.Iterator;

/** Restores the templates of one connection's launches from the chunks that it has delivered. */
final class LaunchUnpacker {
  private final ContentCache<ByteString> chunks = new ContentCache<>();

  // The tasks of one job share one template.
  private TaskTemplate lastPacked = TaskTemplate.getDefaultInstance();
  private TaskTemplate lastUnpacked = lastPacked;

  /**
   * Must see every assignment of the connection, also those that the agent ignores.
   *
   * @throws RuntimeException if the gateway omitted a chunk that it has not sent before
   */
  Assignment unpackLaunches(Assignment assignment) {
    Assignment.Builder unpacked = null;
    for (int index = 0; index < assignment.getLaunchesCount(); index++) {
      TaskLaunch launch = assignment.getLaunches(index);
      if (!launch.getTemplate().getContentIds().isEmpty()) {
        unpacked = unpacked == null ? assignment.toBuilder() : unpacked;
        unpacked.setLaunches(index, unpackLaunch(launch));
      }
    }
    return unpacked == null ? assignment : unpacked.build();
  }

  private TaskLaunch unpackLaunch(TaskLaunch launch) {
    Iterator<ByteString> supplied = launch.getContentsList().iterator();
    chunks.useChunks(ContentId.listIds(launch.getTemplate()), id -> takeChunk(supplied, id));
    if (!launch.getTemplate().equals(lastPacked)) {
      lastUnpacked =
          PackedSpec.unpackTemplate(
              launch.getTemplate(), id -> requireNonNull(chunks.findChunk(id)));
      lastPacked = launch.getTemplate();
    }
    chunks.evictChunks();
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
