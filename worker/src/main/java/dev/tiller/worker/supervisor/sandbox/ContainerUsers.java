package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The user namespace of a worker's containers. A container's root is the task user, so it has no
 * more rights on the machine than any other task.
 */
public record ContainerUsers(List<IdMapping> userMappings, List<IdMapping> groupMappings) {
  /** A range of ids. Its text is the syntax of umoci. */
  public record IdMapping(long containerId, long hostId, long size) {
    @Override
    public String toString() {
      return containerId + ":" + hostId + ":" + size;
    }
  }

  /** Lies above the ranges that useradd and systemd assign. */
  private static final long HOST_ID_OFFSET = 1_900_000_000;

  private static final int MAX_SMALL_ID = 65_535;

  /** For the larger ids, which would otherwise overlap the ranges of directory services. */
  private static final long LARGE_HOST_ID_OFFSET = 1L << 31;

  private static final int MAX_ID = 2_147_000_000;

  /** A worker that is not root has one id, which is 0 in the supervisor's user namespace. */
  public static ContainerUsers forWorker(ExecSettings settings) {
    if (settings.getRootless()) {
      return new ContainerUsers(List.of(new IdMapping(0, 0, 1)), List.of(new IdMapping(0, 0, 1)));
    }
    var otherIds = new IdMapping(1, HOST_ID_OFFSET + 1, MAX_SMALL_ID);
    var largeIds =
        new IdMapping(
            MAX_SMALL_ID + 1, LARGE_HOST_ID_OFFSET + MAX_SMALL_ID + 1, MAX_ID - MAX_SMALL_ID);
    return new ContainerUsers(
        List.of(new IdMapping(0, settings.getUserId(), 1), otherIds, largeIds),
        List.of(new IdMapping(0, settings.getGroupId(), 1), otherIds, largeIds));
  }

  /** Returns the content of /proc/PID/uid_map or gid_map. */
  static String formatKernelMap(List<IdMapping> mappings) {
    return mappings.stream()
        .map(range -> "%s %s %s\n".formatted(range.containerId(), range.hostId(), range.size()))
        .collect(Collectors.joining());
  }

  UserIds mapToHost(UserIds ids) throws IOException {
    return new UserIds(mapId(userMappings, ids.userId()), mapId(groupMappings, ids.groupId()));
  }

  boolean isMapped(UserIds hostIds) {
    return hasHostId(userMappings, hostIds.userId()) && hasHostId(groupMappings, hostIds.groupId());
  }

  public boolean hasHostUser(long hostUserId) {
    return hasHostId(userMappings, hostUserId);
  }

  public boolean hasHostGroup(long hostGroupId) {
    return hasHostId(groupMappings, hostGroupId);
  }

  private static boolean hasHostId(List<IdMapping> mappings, long id) {
    return mappings.stream()
        .anyMatch(range -> id >= range.hostId() && id < range.hostId() + range.size());
  }

  private static long mapId(List<IdMapping> mappings, long id) throws IOException {
    for (IdMapping range : mappings) {
      if (id >= range.containerId() && id < range.containerId() + range.size()) {
        return range.hostId() + id - range.containerId();
      }
    }
    throw new IOException("the container's user or group id %s is above %s".formatted(id, MAX_ID));
  }
}
