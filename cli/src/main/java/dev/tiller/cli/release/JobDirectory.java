package dev.tiller.cli.release;

import com.google.common.hash.Hashing;
import dev.tiller.cli.job.JobVariables;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Failures;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileException;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import dev.tiller.core.model.Namespaces;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the job files of a directory and its subdirectories, on all processors. */
final class JobDirectory {
  private static final Pattern VARIABLE_FILE_NAME = Pattern.compile("(?i)(.*\\.)?vars\\.[a-z]+");

  /**
   * One job. It lacks the lines of its fields, which would take most of the memory.
   *
   * @param name qualified
   * @param upload null if the cluster has the job as it is
   * @param jsonBytes the size of its definition in a request
   */
  record LocalJob(String name, Path file, @Nullable UploadedJob upload, int jsonBytes) {}

  private final JobVariables variables;
  private final String defaultNamespace;
  private final @Nullable String requiredNamespace;
  private final String hashedOptions;
  private final LongAdder contentHash = new LongAdder();

  JobDirectory(JobVariables variables, ClientOptions client) {
    this.variables = variables;
    this.defaultNamespace = Objects.requireNonNullElse(client.findNamespace(), Namespaces.DEFAULT);
    this.requiredNamespace = client.findExplicitNamespace();
    // Another version may read the same file differently.
    this.hashedOptions =
        "%s %s %s "
            .formatted(
                JobDirectory.class.getPackage().getImplementationVersion(),
                defaultNamespace,
                requiredNamespace);
  }

  /**
   * Returns the jobs by name. Reports the invalid files, and then throws if there is one. Meanwhile
   * {@code onChanged} gets each job that differs from {@code stored}, on any thread.
   */
  Map<String, LocalJob> readJobs(
      List<Path> files, Fingerprints stored, Consumer<LocalJob> onChanged) {
    Map<Path, String> problemsByFile = new ConcurrentSkipListMap<>();
    List<LocalJob> jobs =
        files.parallelStream()
            .flatMap(file -> {
              List<LocalJob> fileJobs = readFile(file, stored, problemsByFile);
              if (problemsByFile.isEmpty()) {
                fileJobs.stream().filter(job -> job.upload() != null).forEach(onChanged);
              }
              return fileJobs.stream();
            })
            .toList();
    List<String> problems = problemsByFile.values().stream().flatMap(String::lines).toList();
    Map<String, LocalJob> jobsByName = LinkedHashMap.newLinkedHashMap(jobs.size());
    List<Supplier<String>> duplicates = new ArrayList<>();
    for (LocalJob job : jobs) {
      LocalJob earlier = jobsByName.putIfAbsent(job.name(), job);
      if (earlier != null) {
        duplicates.add(() ->
            "%s: job %s is already defined at %s"
                .formatted(locateField(job, "name"), job.name(), locateField(earlier, "name")));
      }
    }
    Problems.requireNone(
        Stream.concat(
                problems.stream().<Supplier<String>>map(text -> () -> text), duplicates.stream())
            .toList());
    return jobsByName;
  }

  /** Skips hidden files and directories, such as .git, and the files of variables. */
  static List<Path> listJobFiles(Path directory, List<Path> variableFiles) throws IOException {
    if (!Files.readAttributes(directory, BasicFileAttributes.class).isDirectory()) {
      throw new CommandException(
          "%s is not a directory; `tiller job run` takes single files".formatted(directory));
    }
    Set<Object> excludedKeys = new HashSet<>();
    for (Path file : variableFiles) {
      excludedKeys.add(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    }
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        directory,
        EnumSet.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return !path.equals(directory) && isHidden(path)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            // The walk passes a link's own attributes only if it cannot read those of its target.
            if (attributes.isSymbolicLink() && !isHidden(path)) {
              throw new CommandException(describeBrokenLink(path));
            }
            if (!isHidden(path)
                && JobFileReader.hasJobFileExtension(path)
                && !VARIABLE_FILE_NAME.matcher(path.getFileName().toString()).matches()
                && !excludedKeys.contains(attributes.fileKey())) {
              files.add(path);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (failure instanceof FileSystemLoopException) {
              throw new CommandException(path + " is a link to a directory that contains it");
            }
            // The jobs of an unreadable directory must not be pruned.
            return isHidden(path) ? FileVisitResult.CONTINUE : super.visitFileFailed(path, failure);
          }
        });
    if (files.isEmpty()) {
      throw new CommandException(
          "%s has no job file (*.yaml, *.yml or *.json); nothing was changed".formatted(directory));
    }
    files.sort(null);
    return files;
  }

  private static String describeBrokenLink(Path link) throws IOException {
    String cause = "it has changed meanwhile";
    try {
      var _ = link.toRealPath();
    } catch (IOException failure) {
      cause = Failures.describeFileFailure(failure);
    }
    return "cannot follow the link %s -> %s, which may lead to job files: %s; nothing was changed"
        .formatted(link, Files.readSymbolicLink(link), cause);
  }

  private static boolean isHidden(Path path) {
    return String.valueOf(path.getFileName()).startsWith(".");
  }

  private List<LocalJob> readFile(
      Path file, Fingerprints stored, Map<Path, String> problemsByFile) {
    try (InputStream input = Files.newInputStream(file)) {
      return parseFile(file, input.readNBytes(JobFileReader.MAX_FILE_BYTES + 1), stored);
    } catch (JobFileException | CommandException failure) {
      problemsByFile.put(file, String.valueOf(failure.getMessage()));
    } catch (IOException failure) {
      problemsByFile.put(file, Failures.describeFileFailure(failure));
    }
    return List.of();
  }

  private List<LocalJob> parseFile(Path file, byte[] content, Fingerprints stored) {
    JobVariables named = variables.selectNamedIn(content);
    String fileHash = Fingerprints.hashFile(content, hashedOptions + named.encodeValues());
    addToContentHash(fileHash);
    List<String> unchangedNames = stored.findUnchangedJobs(fileHash);
    if (!unchangedNames.isEmpty()) {
      return unchangedNames.stream().map(name -> new LocalJob(name, file, null, 0)).toList();
    }
    List<JobFileEntry> entries;
    try {
      entries = JobFileReader.parseJobs(content, file.toString(), named);
    } catch (JobFileException _) {
      // The bytes do not show a name in UTF-16 or with escapes. No file has the empty hash.
      entries = JobFileReader.parseJobs(content, file.toString(), variables);
      fileHash = "";
      addToContentHash(variables.encodeValues());
    }
    List<LocalJob> jobs = new ArrayList<>(entries.size());
    for (JobFileEntry entry : entries) {
      checkNamespace(entry);
      String name = getName(entry);
      byte[] json = ApiJson.MAPPER.writeValueAsBytes(entry.definition());
      String fingerprint = Fingerprints.createFingerprint(json, fileHash, entries.size());
      UploadedJob upload =
          stored.isUnchanged(name, fingerprint)
              ? null
              : new UploadedJob(entry.definition(), fingerprint);
      jobs.add(new LocalJob(name, file, upload, json.length));
    }
    return jobs;
  }

  private void addToContentHash(String text) {
    contentHash.add(Hashing.sha256().hashUnencodedChars(text).asLong());
  }

  /** Identifies the files that have been read, with their variables, in any order. */
  long getContentHash() {
    return contentHash.sum();
  }

  private void checkNamespace(JobFileEntry entry) {
    if (requiredNamespace != null && !requiredNamespace.equals(getNamespace(entry))) {
      throw new CommandException(
          "%s: job %s has namespace=%s, but --namespace=%s"
              .formatted(
                  entry.locateField("namespace"),
                  entry.name(),
                  getNamespace(entry),
                  requiredNamespace));
    }
  }

  /** Returns "FILE:LINE". It reads the file again. */
  String locateField(LocalJob job, @Nullable String field) {
    try {
      return JobFileReader.readJobs(job.file(), variables).stream()
          .filter(entry -> getName(entry).equals(job.name()))
          .map(entry -> entry.locateField(field))
          .findFirst()
          .orElse(job.file().toString());
    } catch (IOException | JobFileException _) {
      return job.file().toString();
    }
  }

  private String getName(JobFileEntry entry) {
    return Namespaces.qualifyName(getNamespace(entry), entry.name());
  }

  private String getNamespace(JobFileEntry entry) {
    return Objects.requireNonNullElse(entry.definition().namespace(), defaultNamespace);
  }
}
