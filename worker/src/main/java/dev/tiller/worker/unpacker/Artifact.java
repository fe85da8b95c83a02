package dev.tiller.worker.unpacker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * A download and its destination.
 *
 * @param id "TARGET_KEY.SHA256", where the key is a hash of the artifact's path in the job
 * @param kind "tar", "zip" or "file"
 * @param target the absolute path of an archive's directory, or of the plain file
 */
record Artifact(String id, String kind, Path file, Path target) {
  private static final int EXECUTABLE_MODE = 0755;

  /** Returns the prefix that the ids of all artifacts with the same path have. */
  static String getTargetKey(String id) {
    return id.substring(0, id.indexOf('.') + 1);
  }

  String getSha256() {
    return id.substring(getTargetKey(id).length());
  }

  boolean isArchive() {
    return !kind.equals("file");
  }

  /** A plain file is one member with an empty name. */
  void readMembers(Member.Visitor visitor) throws IOException {
    switch (kind) {
      case "tar" -> TarReader.readMembers(file, visitor);
      case "zip" -> ZipReader.readMembers(file, visitor);
      default -> {
        try (InputStream content = Files.newInputStream(file)) {
          visitor.visitMember(
              new Member(
                  Member.NO_PATH,
                  Member.Type.FILE,
                  EXECUTABLE_MODE,
                  FileTime.from(Instant.now()),
                  Member.NO_PATH,
                  content));
        }
      }
    }
  }
}
