package dev.tiller.server.log.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Valid segments that are unusable only because the snapshot before them is lost. They may be the
 * last copy of acknowledged writes, so they stay in place, where a restored snapshot makes them the
 * log again, until this server stores something that supersedes them. Thread-safe.
 */
final class DetachedSegments {
  private final DurableFiles directory;
  private final List<String> names = new ArrayList<>();

  DetachedSegments(DurableFiles directory) {
    this.directory = directory;
  }

  synchronized void addFile(String name) {
    names.add(name);
  }

  synchronized List<String> listFiles() {
    return List.copyOf(names);
  }

  /** Proceeds from the newest file, so that a crash leaves a prefix of the log. */
  synchronized void discardFiles() throws IOException {
    while (!names.isEmpty()) {
      directory.discardFile(names.getLast());
      names.removeLast();
    }
  }
}
