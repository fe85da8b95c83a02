package dev.tiller.worker.supervisor.volumes;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.TextFormat;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.VolumeFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one slot's volumes: a manifest, and a subdirectory for each named volume. One of
 * version 0.2.0 has no manifest.
 */
public record VolumeDirectory(Path path, String jobName, long id) {
  private static final Logger logger = LoggerFactory.getLogger(VolumeDirectory.class);
  private static final Pattern NAME = Pattern.compile("(.+)\\.([1-9]\\d{0,17})");
  private static final int FORMAT_VERSION = 1;

  /** Bounds an inventory. A launch is still refused for a missing name beyond this count. */
  private static final int MAX_MISSING_COUNT = 32;

  /** No named volume can start with a dot. */
  private static final String FILE_NAME = ".manifest";

  public static VolumeDirectory of(WorkerDirectory worker, String jobName, long id) {
    return new VolumeDirectory(worker.getSlotVolumesDirectory(jobName, id), jobName, id);
  }

  /** Returns null unless {@code path} has the name of a volume's directory. */
  public static @Nullable VolumeDirectory parse(Path path) throws IOException {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return null;
    }
    String jobName =
        name.group(1).contains(WorkerDirectory.HASH_SEPARATOR)
            ? readJobName(path)
            : WorkerDirectory.parseJobName(name.group(1));
    return jobName == null
        ? null
        : new VolumeDirectory(path, jobName, Long.parseLong(name.group(2)));
  }

  /** Returns the id in the name of {@code path}, which it does not access. */
  public static OptionalLong parseId(Path path) {
    Matcher name = NAME.matcher(path.getFileName().toString());
    return name.matches() ? OptionalLong.of(Long.parseLong(name.group(2))) : OptionalLong.empty();
  }

  private static @Nullable String readJobName(Path path) throws IOException {
    VolumeFile file = parseFile(path);
    return file == null || !file.hasManifest() ? null : file.getManifest().getJobName();
  }

  /** Returns null if the directory is absent or empty. Records new names in the manifest. */
  public @Nullable HeldVolume scanDirectory() throws IOException {
    SortedSet<String> presentNames = listNames();
    VolumeFile file = readFile();
    if (file == null) {
      return presentNames.isEmpty()
          ? null
          : HeldVolume.newBuilder().setManifest(createManifest()).build();
    }
    SortedSet<String> names = mergeNames(file, presentNames);
    tryUpdateFile(file, file.getManifest(), names);
    return HeldVolume.newBuilder()
        .setManifest(file.getManifest())
        .addAllMissingNames(
            Iterables.limit(Sets.difference(names, presentNames), MAX_MISSING_COUNT))
        .build();
  }

  /** Creates the directory if the launch allows it. Returns a path that is missing, or null. */
  public @Nullable Path prepareDirectory(TaskLaunch launch) throws IOException {
    SortedSet<String> presentNames = listNames();
    VolumeFile file = readFile();
    // A cluster has no id below feature level 3.
    boolean keepsClusterId = launch.getClusterId() == 0;
    VolumeManifest manifest =
        createManifest()
            .setClusterId(
                keepsClusterId && file != null
                    ? file.getManifest().getClusterId()
                    : launch.getClusterId())
            .setAdoptionSequence(file == null ? 0 : file.getManifest().getAdoptionSequence())
            .setSlotIndex(launch.getSlotIndex())
            .setNamespaceCreationId(launch.getNamespaceCreationId())
            .setPerWorker(launch.getJobType() == JobType.SYSTEM)
            .build();
    if (file == null && presentNames.isEmpty()) {
      if (launch.getVolumeCreated()) {
        return path;
      }
      PrivateFiles.writeString(getFile(), formatFile(createFile(manifest, presentNames)));
      return null;
    }
    Path missing = findMissingVolume(launch, file, presentNames);
    if (missing == null) {
      tryUpdateFile(file, manifest, mergeNames(file, presentNames));
    }
    return missing;
  }

  /** Returns a path of the prepared {@code launch} that has existed and is missing, or null. */
  static @Nullable Path findMissingPath(WorkerDirectory worker, TaskLaunch launch)
      throws IOException {
    VolumeDirectory directory = of(worker, launch.getJobName(), launch.getVolumeId());
    SortedSet<String> presentNames = directory.listNames();
    VolumeFile file = directory.readFile();
    return file == null && presentNames.isEmpty()
        ? directory.path()
        : directory.findMissingVolume(launch, file, presentNames);
  }

  private @Nullable Path findMissingVolume(
      TaskLaunch launch, @Nullable VolumeFile file, Collection<String> presentNames) {
    for (VolumeMount mount : launch.getTemplate().getVolumesList()) {
      // The manifest gets a new name only at the next scan.
      boolean hasExisted =
          launch.getRestartCount() > 0
              || (file != null && file.getNamesList().contains(mount.getName()));
      if (mount.hasName() && hasExisted && !presentNames.contains(mount.getName())) {
        return path.resolve(mount.getName());
      }
    }
    return null;
  }

  /** A name stays recorded while it is missing, since a later version may mount it again. */
  private static SortedSet<String> mergeNames(
      @Nullable VolumeFile file, Collection<String> presentNames) {
    SortedSet<String> names = new TreeSet<>(presentNames);
    if (file != null) {
      names.addAll(file.getNamesList());
    }
    return names;
  }

  public void replaceManifest(VolumeManifest manifest) throws IOException {
    VolumeFile file = readFile();
    Collection<String> names = file == null ? listNames() : file.getNamesList();
    if (file != null || !names.isEmpty()) {
      tryUpdateFile(file, manifest, names);
    }
  }

  /** A full disk must neither hide an existing volume nor keep its task from starting. */
  private void tryUpdateFile(
      @Nullable VolumeFile old, VolumeManifest manifest, Collection<String> names) {
    VolumeFile file = createFile(manifest, names);
    try {
      if (!file.equals(old) && Files.isDirectory(path)) {
        PrivateFiles.writeString(getFile(), formatFile(file));
      }
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", getFile(), e.toString());
    }
  }

  /** Returns null if the file is absent or damaged, or is that of another volume. */
  private @Nullable VolumeFile readFile() throws IOException {
    VolumeFile file = parseFile(path);
    return file != null
            && file.getManifest().getId() == id
            && file.getManifest().getJobName().equals(jobName)
        ? file
        : null;
  }

  private static @Nullable VolumeFile parseFile(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return null;
    }
    VolumeFile.Builder file = VolumeFile.newBuilder();
    try {
      TextFormat.Parser.newBuilder()
          .setAllowUnknownFields(true)
          .build()
          .merge(Files.readString(path.resolve(FILE_NAME)), file);
    } catch (NoSuchFileException | CharacterCodingException | TextFormat.ParseException _) {
      return null;
    }
    return file.build();
  }

  private SortedSet<String> listNames() throws IOException {
    SortedSet<String> names = new TreeSet<>();
    if (Files.isDirectory(path)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path, Files::isDirectory)) {
        entries.forEach(entry -> names.add(entry.getFileName().toString()));
      }
    }
    // The root of a file system that is mounted here has it from the start.
    names.remove("lost+found");
    return names;
  }

  private VolumeManifest.Builder createManifest() {
    return VolumeManifest.newBuilder().setId(id).setJobName(jobName);
  }

  private Path getFile() {
    return path.resolve(FILE_NAME);
  }

  private static VolumeFile createFile(VolumeManifest manifest, Collection<String> names) {
    return VolumeFile.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setManifest(manifest)
        .addAllNames(names)
        .build();
  }

  private static String formatFile(VolumeFile file) {
    return TextFormat.printer().printToString(file);
  }
}
