package dev.tiller.core.model;

import com.google.common.base.Splitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The namespaces to which a worker offers a host volume. The worker lists them in an attribute. */
public final class HostVolumes {
  private static final String ATTRIBUTE_PREFIX = "host_volume_namespaces.";
  private static final String CAPABILITY_PREFIX =
      Capabilities.ATTRIBUTE_PREFIX + Capabilities.HOST_VOLUME + ".";
  private static final char SEPARATOR = ',';

  private HostVolumes() {}

  public static String getAttributeName(String volumeName) {
    return ATTRIBUTE_PREFIX + volumeName;
  }

  public static String formatAttributeValue(List<String> namespaces) {
    return String.join("" + SEPARATOR, namespaces);
  }

  public static List<String> parseAttributeValue(String value) {
    return Splitter.on(SEPARATOR).splitToList(value);
  }

  /** Returns the name of the host volume that implies {@code constraint}, or null. */
  public static @Nullable String findVolumeName(Constraint constraint) {
    return constraint.getAttribute().startsWith(CAPABILITY_PREFIX)
        ? constraint.getAttribute().substring(CAPABILITY_PREFIX.length())
        : null;
  }

  public static boolean isOffered(List<String> offeredNamespaces, String namespace) {
    return offeredNamespaces.contains(namespace) || offeredNamespaces.contains(Namespaces.ALL);
  }
}
