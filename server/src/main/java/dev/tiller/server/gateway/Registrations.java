package dev.tiller.server.gateway;

import dev.tiller.core.model.Device;
import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.SlewedClocks;
import org.jspecify.annotations.Nullable;

/** Checks what a worker says about itself before it can reach the log. */
final class Registrations {
  private static final int MAX_INFO_BYTES = 32 * 1024;

  /** Permits adding any task's request without overflow. */
  private static final int MAX_CAPACITY = 1 << 30;

  /** That of a DNS name. A gang's launch repeats the address for each task and port. */
  private static final int MAX_ADDRESS_BYTES = 255;

  private static final int PORT_LIMIT = 1 << 16;

  private Registrations() {}

  /** Returns why {@code registration} is invalid, or null. */
  static @Nullable String findProblem(Registration registration, String authenticatedName) {
    WorkerInfo info = registration.getInfo();
    if (!info.getName().equals(authenticatedName)) {
      return "the certificate is for worker=%s, not %s"
          .formatted(authenticatedName, info.getName());
    }
    if (registration.getProtocolLevel() < 1 || SlewedClocks.hasSlewedClock(info)) {
      return "the agent or its supervisor has a version before 0.3.0; upgrade the agent and restart"
          + " it while it runs no task, which replaces the supervisor";
    }
    if (registration.getIncarnation() == 0) {
      return "incarnation must not be 0";
    }
    if (info.getSerializedSize() > MAX_INFO_BYTES) {
      return "the worker's attributes exceed %d bytes".formatted(MAX_INFO_BYTES);
    }
    if (info.getAddressBytes().size() > MAX_ADDRESS_BYTES) {
      return "the worker's address exceeds %d bytes".formatted(MAX_ADDRESS_BYTES);
    }
    if (!isWithin(info.getCpuMillis(), MAX_CAPACITY)
        || !isWithin(info.getMemoryMib(), MAX_CAPACITY)) {
      return "cpuMillis=%d or memoryMib=%d is not within 0 to %d"
          .formatted(info.getCpuMillis(), info.getMemoryMib(), MAX_CAPACITY);
    }
    if (!isWithin(info.getFirstPort(), PORT_LIMIT)
        || !isWithin(info.getPortCount(), PORT_LIMIT - info.getFirstPort())) {
      return "firstPort=%d and portCount=%d are no port range"
          .formatted(info.getFirstPort(), info.getPortCount());
    }
    if (info.getDevicesCount() > DeviceLimits.MAX_DEVICE_COUNT
        || info.getDevicesList().stream().map(Device::getPath).distinct().count()
            < info.getDevicesCount()
        || !info.getDevicesList().stream().allMatch(Registrations::isValidDevice)) {
      return "a worker offers at most %d devices, each with a valid kind and its own path of at most %d bytes"
          .formatted(DeviceLimits.MAX_DEVICE_COUNT, DeviceLimits.MAX_PATH_BYTES);
    }
    return null;
  }

  private static boolean isValidDevice(Device device) {
    return DeviceLimits.KIND.matcher(device.getKind()).matches()
        && device.getPathBytes().size() <= DeviceLimits.MAX_PATH_BYTES;
  }

  private static boolean isWithin(int value, int maximum) {
    return value >= 0 && value <= maximum;
  }
}
