package dev.tiller.protocol.artifacts;

import dev.tiller.core.model.Artifact;
import java.net.URI;
import java.util.Locale;
import java.util.regex.Pattern;

/** Rules for an {@link Artifact} that servers and workers share. */
public final class Artifacts {
  /** How an artifact is put at its path. */
  public enum Kind {
    TAR,
    ZIP,
    FILE
  }

  private static final Pattern TAR_NAME =
      Pattern.compile(
          "(?s).*\\.(tar(\\.(gz|gzip|bz2?|bzip2|xz|zstd?|z|lz|lzma|lzo))?|tgz|tbz2?|txz)");

  private Artifacts() {}

  public static Kind getKind(Artifact artifact) {
    String lowerCaseName = getFileName(artifact).toLowerCase(Locale.ROOT);
    if (TAR_NAME.matcher(lowerCaseName).matches()) {
      return Kind.TAR;
    }
    return lowerCaseName.endsWith(".zip") ? Kind.ZIP : Kind.FILE;
  }

  /** Returns the last component of the URL's path. */
  public static String getFileName(Artifact artifact) {
    String path = URI.create(artifact.getUrl()).getPath();
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Requires an absolute path. Returns the archive's directory, or else the file. */
  public static String getMountPoint(Artifact artifact) {
    String path = artifact.getPath();
    if (!path.endsWith("/")) {
      return path;
    }
    return getKind(artifact) == Kind.FILE
        ? path + getFileName(artifact)
        : path.substring(0, path.length() - 1);
  }
}
