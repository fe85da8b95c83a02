package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.core.model.Artifact;
import dev.tiller.protocol.artifacts.Artifacts;
import dev.tiller.protocol.artifacts.Artifacts.Kind;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts an artifact, if Tiller downloads and unpacks it as Nomad does. */
record ArtifactConverter(
    TaskVariables variables, MountConverter mounts, ObjectNode output, Findings findings) {
  /** The parameters of a URL that Nomad interprets, and does not send. */
  private static final Pattern DOWNLOAD_PARAMETER =
      Pattern.compile("[?&](archive|filename|checksum)=[^&]*");

  void convertArtifact(Block artifact) {
    String source =
        variables.translateConstant(artifact.getText("source", ""), artifact.getLine("source"));
    String url = source.replaceFirst("[?&]checksum=[^&]*$", "");
    String checksum =
        artifact.getBlock("options").getText("checksum", source.substring(url.length()));
    boolean isFile = artifact.getText("mode", "any").equals("file");
    String defaultPath = "local/" + (isFile ? StringUtils.substringAfterLast(url, '/') : "");
    String path =
        mounts.locateFile(artifact.getText("destination", defaultPath), artifact.getLine());
    if (!url.matches("https?://.*")) {
      findings.skipBlock(
          artifact, "the artifact %s: Tiller downloads only over http and https", source);
      return;
    } else if (!checksum.matches("(.*[=:])?\\p{XDigit}{64}")) {
      findings.skipBlock(
          artifact, "the artifact %s needs options.checksum = \"sha256:...\"", source);
      return;
    }
    String difference = findDifference(artifact, url);
    if (difference != null) {
      findings.skipBlock(artifact, "the artifact %s: %s", source, difference);
      return;
    }
    output
        .withArrayProperty("artifacts")
        .addObject()
        .put("url", url)
        .put("sha256", checksum.substring(checksum.length() - 64))
        .put("path", isFile ? path : path + "/");
  }

  /** Returns null if Tiller makes the same files of {@code url} as Nomad. */
  private static @Nullable String findDifference(Block artifact, String url) {
    String urlPath;
    try {
      urlPath = String.valueOf(new URI(url).getPath());
    } catch (URISyntaxException invalid) {
      return "the URL is invalid: " + invalid.getReason();
    }
    var parameter = DOWNLOAD_PARAMETER.matcher(url);
    if (parameter.find()) {
      return "Tiller does not interpret " + parameter.group();
    } else if (urlPath.contains("//")) {
      return "Tiller does not select the subdirectory of an archive after //";
    }
    Kind kind = Artifacts.getKind(Artifact.newBuilder().setUrl(url).build());
    String format = artifact.getBlock("options").findText("archive");
    if (kind != findNomadKind(format == null ? urlPath : "." + format)) {
      return kind == Kind.FILE
          ? "Nomad unpacks it, and Tiller unpacks only names of tar and zip archives"
          : "Tiller unpacks it as its name says, and Nomad does not";
    }
    String mode = artifact.getText("mode", "any");
    return mode.equals(kind == Kind.FILE ? "dir" : "file")
        ? "mode = %s: Tiller unpacks an archive into a directory, and keeps any other file"
            .formatted(mode)
        : null;
  }

  /** Returns null for a format that only Nomad unpacks. */
  private static @Nullable Kind findNomadKind(String name) {
    if (name.matches(".*\\.(tar(\\.(gz|bz2|xz|zst))?|tgz|tbz2|txz|tzst)")) {
      return Kind.TAR;
    } else if (name.matches(".*\\.(gz|bz2|xz|zst)")) {
      return null;
    }
    return name.endsWith(".zip") ? Kind.ZIP : Kind.FILE;
  }

  /** Returns the path of the file that {@code converted} becomes, or null for an archive. */
  static @Nullable String findFilePath(JsonNode converted) {
    Artifact artifact = Artifact.newBuilder().setUrl(converted.path("url").asString()).build();
    String path = converted.path("path").asString();
    if (Artifacts.getKind(artifact) != Kind.FILE) {
      return null;
    }
    return path.endsWith("/") ? path + Artifacts.getFileName(artifact) : path;
  }
}
