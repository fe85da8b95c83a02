package dev.tiller.server.log.storage;

import dev.tiller.raft.model.Epoch;
import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.IOException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty file whose name repeats the epoch of the metadata, so that a server that can read the
 * content of no file still knows its epoch. Epoch 0 has no such file.
 */
final class EpochFile {
  private static final String SUFFIX = ".epoch";
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{16})-([0-9a-f]{16})\\.epoch");

  private final DurableFiles directory;
  private @Nullable Epoch recordedEpoch;

  EpochFile(DurableFiles directory) {
    this.directory = directory;
  }

  /** Makes the file of {@code epoch} the only one, durably. */
  void recordEpoch(Epoch epoch) throws IOException {
    if (Objects.equals(epoch, recordedEpoch)) {
      return;
    }
    String name = "%016d-%016x%s".formatted(epoch.getNumber(), epoch.getSurvivorsHash(), SUFFIX);
    if (epoch.getNumber() != 0 && !directory.listFiles(SUFFIX).contains(name)) {
      directory.writeFile(name, Target.METADATA, _ -> {});
    }
    for (String storedName : directory.listFiles(SUFFIX)) {
      if (!storedName.equals(name)) {
        directory.deleteFile(storedName);
      }
    }
    recordedEpoch = epoch;
  }

  /** Returns null if there is no file. A crash can leave two, of which the later epoch counts. */
  @Nullable Epoch findEpoch() throws IOException {
    for (String name : directory.listFiles(SUFFIX).reversed()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        return Epoch.newBuilder()
            .setNumber(Long.parseLong(matcher.group(1)))
            .setSurvivorsHash(Long.parseUnsignedLong(matcher.group(2), 16))
            .build();
      }
    }
    return null;
  }
}
