package dev.tiller.cli.support;

import dev.tiller.client.Api;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/** Makes the repeat of a command with a selector change only what its first attempt selected. */
public final class Selections {
  private Selections() {}

  /**
   * Returns the names that were recorded first for {@code selectionId} and the command's key. Each
   * part continues after the last name that the servers have recorded, so the parts of several
   * attempts neither overlap nor leave a gap.
   */
  public static List<String> recordSelection(
      String selectionId, NavigableSet<String> matchedNames, ClientOptions client) {
    List<String> selectedNames = new ArrayList<>();
    List<String> part;
    do {
      String lastName = selectedNames.isEmpty() ? "" : selectedNames.getLast();
      List<String> proposedNames =
          matchedNames.tailSet(lastName, false).stream().limit(Api.MAX_BATCH_SIZE).toList();
      String key = client.idempotency.deriveKey(selectionId + "\n" + lastName);
      part = client.execute(Api.recordSelection(proposedNames).withIdempotencyKey(key)).names();
      selectedNames.addAll(part);
    } while (part.size() == Api.MAX_BATCH_SIZE);
    return selectedNames;
  }
}
