package dev.tiller.core.model;

import java.util.regex.Pattern;

/** Rules for a {@link VolumeMount} that servers and workers share. */
public final class VolumeMounts {
  /** The directories from which a worker runs programs with privileges, in a task's namespaces. */
  private static final Pattern SYSTEM_PATH =
      Pattern.compile("/(bin|sbin|lib[^/]*|usr|etc|proc|sys|dev|nix|gnu|snap)(/.*)?");

  private VolumeMounts() {}

  /** Returns whether only a container may have {@code volume}. */
  public static boolean isInSystemDirectory(VolumeMount volume) {
    return SYSTEM_PATH.matcher(volume.getPath()).matches();
  }
}
