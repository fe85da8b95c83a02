package dev.tiller.server.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.GangPeers;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the variables that list a gang's peers as chunks of content, so that a shard builds them
 * once for all tasks of the gang, and a connection carries them once.
 */
final class PeerContents {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int MAX_CACHED_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 512;

  /** The serialized variables, which follow the other content of a template. */
  record Peers(ByteString ids, int byteCount, Map<ContentId, ByteString> dataById) {
    TaskTemplate appendTo(TaskTemplate template) {
      return template.toBuilder()
          .setContentIds(template.getContentIds().concat(ids))
          .setContentBytes(template.getContentBytes() + byteCount)
          .build();
    }
  }

  /** The tasks that were placed together have consecutive ids. */
  private record Key(String jobName, long firstTaskId) {}

  private final Cache<Key, Peers> peersByGang =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Key _, Peers peers) -> ENTRY_BYTES + peers.byteCount())
          .build();

  /** Returns null if the slot or the worker of a peer is gone. */
  @Nullable Peers findPeers(ClusterState state, Launches.Pending launch) {
    int slotIndex = launch.slot().getIndex();
    var key = new Key(launch.job().name(), launch.task().getId() - slotIndex);
    Peers peers = peersByGang.getIfPresent(key);
    if (peers != null) {
      return peers;
    }
    List<Variable> variables =
        GangPeers.listVariables(
            state,
            launch.job(),
            slotIndex,
            launch.task(),
            launch.spec().getTask().getResources().getPortNamesList());
    if (variables == null) {
      return null;
    }
    peers = splitBody(TaskTemplate.newBuilder().addAllEnv(variables).build().toByteString());
    peersByGang.put(key, peers);
    return peers;
  }

  private static Peers splitBody(ByteString body) {
    ByteBuffer ids = ByteBuffer.allocate(Math.ceilDiv(body.size(), CHUNK_BYTES) * 2 * Long.BYTES);
    Map<ContentId, ByteString> dataById = new HashMap<>();
    for (int offset = 0; offset < body.size(); offset += CHUNK_BYTES) {
      ByteString data = body.substring(offset, Math.min(body.size(), offset + CHUNK_BYTES));
      ContentId id = ContentId.hashData(data);
      ids.putLong(id.high()).putLong(id.low());
      dataById.put(id, data);
    }
    return new Peers(ByteString.copyFrom(ids.array()), body.size(), dataById);
  }
}
