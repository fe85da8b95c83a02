package dev.tiller.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkIndexTest {
  @Test
  void additionsAndEvictionsMatchALeastRecentlyUsedSet() {
    var random = new Random(1);
    var index = new ChunkIndex();
    var model = new LinkedHashSet<ContentId>();
    var idsByEntry = new HashMap<Integer, ContentId>();

    for (int launch = 0; launch < 2_000; launch++) {
      List<ContentId> ids =
          random
              .ints(launch % 100 == 0 ? 2_000 : 12, 0, 3_000)
              .mapToObj(number -> new ContentId(number % 3, number / 3))
              .toList();
      List<ContentId> expectedChanges = new ArrayList<>();
      for (ContentId id : ids) {
        if (!model.remove(id)) {
          expectedChanges.add(id);
        }
        model.add(id);
      }
      while (model.size() > ChunkIndex.MAX_CHUNK_COUNT) {
        expectedChanges.add(model.removeFirst());
      }

      List<ContentId> changes = new ArrayList<>();
      index.useChunks(
          ids,
          (id, entry) -> {
            assertThat(entry).isLessThanOrEqualTo(3_001);
            assertThat(idsByEntry.put(entry, id)).isNull();
            changes.add(id);
          });
      assertThat(ids).allMatch(id -> id.equals(idsByEntry.get(index.findEntry(id))));
      index.evictChunks(entry -> changes.add(idsByEntry.remove(entry)));

      assertThat(changes).isEqualTo(expectedChanges);
    }
  }
}
