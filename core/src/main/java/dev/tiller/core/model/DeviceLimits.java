package dev.tiller.core.model;

import java.util.regex.Pattern;

/** The bounds of devices, in jobs and on workers. */
public final class DeviceLimits {
  /** A kind is part of the name of an environment variable. */
  public static final Pattern KIND = Pattern.compile("[a-z][a-z0-9_]{0,31}");

  public static final int MAX_PATH_BYTES = 128;

  /** Bounds a serialized {@link Device}, with its tag. */
  public static final int MAX_DEVICE_BYTES = MAX_PATH_BYTES + 48;

  /** Of a worker, and so of a task. */
  public static final int MAX_DEVICE_COUNT = 64;

  private DeviceLimits() {}

  /** Returns the devices of all kinds that one task needs. */
  public static long countDevices(Resources resources) {
    long deviceCount = 0;
    for (int index = 0; index < resources.getDevicesCount(); index++) {
      deviceCount += resources.getDevices(index).getCount();
    }
    return deviceCount;
  }
}
