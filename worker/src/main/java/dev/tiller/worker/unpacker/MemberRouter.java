package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stages each member in its volume, or writes it at once if it is in none. */
final class MemberRouter {
  private record Link(String owner, Path target) {}

  private static final int MAX_LINK_DEPTH = 40;

  private final List<Volume> volumes;
  private final DirectoryWriter directories;

  /** The artifacts' symbolic links, which do not exist yet if they are staged. */
  private final Map<Path, Link> links = new HashMap<>();

  /** The artifact that has written each file outside the volumes. */
  private final Map<Path, String> ownersByFile = new HashMap<>();

  private boolean hasMemberOutsideVolumes;

  MemberRouter(List<Volume> volumes, DirectoryWriter directories) {
    this.volumes = volumes;
    this.directories = directories;
  }

  boolean hasMemberOutsideVolumes() {
    return hasMemberOutsideVolumes;
  }

  void unpackArtifact(Artifact artifact) throws IOException {
    try {
      if (artifact.isArchive()
          && findVolume(artifact.target()) == null
          && links.keySet().stream().noneMatch(artifact.target()::startsWith)) {
        // An empty archive still has its directory.
        hasMemberOutsideVolumes |= !Files.isDirectory(artifact.target());
        Files.createDirectories(artifact.target());
      }
      artifact.readMembers(member -> unpackMember(artifact, member));
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          "cannot unpack the artifact with sha256 %s: %s"
              .formatted(artifact.getSha256(), ArtifactUnpacker.describeError(e)),
          e);
    }
  }

  private void unpackMember(Artifact artifact, Member member) throws IOException {
    Path path = resolveName(artifact, member.name());
    Path linkSource =
        member.type() == Member.Type.HARD_LINK
            ? locateContent(resolveName(artifact, member.linkTarget()))
            : null;
    if (linkSource != null && linkSource.equals(locateContent(path))) {
      // tar stores a file that it is given twice as a link to itself.
      return;
    }
    Link link = links.get(path);
    if (link == null || link.owner().equals(artifact.id())) {
      links.remove(path);
      if (member.type() == Member.Type.SYMBOLIC_LINK) {
        links.put(path, new Link(artifact.id(), member.linkTarget()));
      }
    } else if (member.type() == Member.Type.DIRECTORY) {
      return;
    }
    for (Volume volume : volumes) {
      Path relativePath = volume.findRelativePath(path);
      if (relativePath != null && !relativePath.equals(Member.NO_PATH)) {
        volume.stageMember(artifact.id(), relativePath, member, linkSource);
        return;
      }
    }
    hasMemberOutsideVolumes |= findVolume(path) == null;
    writeMember(artifact, member, path, linkSource);
  }

  /** Replaces only an earlier member of the same archive. */
  private void writeMember(Artifact artifact, Member member, Path path, @Nullable Path linkSource)
      throws IOException {
    if (artifact.id().equals(ownersByFile.get(path))) {
      ownersByFile.remove(path);
      directories.deletePath(path);
    }
    if (member.type() == Member.Type.DIRECTORY) {
      directories.createDirectory(path, member);
    } else if (!Files.exists(path, NOFOLLOW_LINKS)) {
      directories.prepareParent(path);
      if (linkSource == null) {
        member.createFile(path);
      } else {
        FileOperations.linkOrCopy(linkSource, path);
      }
      ownersByFile.put(path, artifact.id());
    } else if (!artifact.isArchive() && Files.isDirectory(path)) {
      throw new IOException("cannot overwrite directory %s with a file".formatted(path));
    }
  }

  private Path resolveName(Artifact artifact, Path name) throws IOException {
    return resolveLinks(artifact, FileNames.resolveMember(artifact.target(), name), 0);
  }

  /** Follows the artifacts' links among the ancestors of {@code path}. */
  private Path resolveLinks(Artifact artifact, Path path, int depth) throws IOException {
    Path parent = path.getParent();
    if (parent == null || links.isEmpty()) {
      return path;
    }
    Path directory = resolveLinks(artifact, parent, depth);
    for (Link link; (link = links.get(directory)) != null; ) {
      if (++depth > MAX_LINK_DEPTH) {
        throw new IOException("%s has too many levels of symbolic links".formatted(path));
      }
      Path target = directory.resolveSibling(link.target()).normalize();
      if (link.owner().equals(artifact.id()) && !target.startsWith(artifact.target())) {
        throw new IOException(
            "the member %s lies below a link that leads out of the archive".formatted(path));
      }
      directory = resolveLinks(artifact, target, depth);
    }
    return directory.resolve(path.getName(path.getNameCount() - 1));
  }

  private Path locateContent(Path path) {
    for (Volume volume : volumes) {
      Path relativePath = volume.findRelativePath(path);
      if (relativePath != null) {
        return volume.locateContent(relativePath);
      }
    }
    return path;
  }

  private @Nullable Volume findVolume(Path path) {
    for (Volume volume : volumes) {
      if (volume.findRelativePath(path) != null) {
        return volume;
      }
    }
    return null;
  }
}
