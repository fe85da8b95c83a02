package dev.tiller.server.templates;

import com.google.common.base.Utf8;
import com.samskivert.mustache.BasicCollector;
import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.MustacheException;
import java.io.Writer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A Mustache template of a task's file. It reads only maps and lists, so it can call no method, and
 * every secret and job that it uses is known before it is rendered.
 */
public final class FileTemplate {
  public static final String SECRET_PREFIX = "secrets.";
  public static final String SERVICE_PREFIX = "services.";
  public static final String VARIABLE_PREFIX = "env.";

  /** The {@code on_change} of a file whose change restarts its job. */
  public static final String RESTART_ACTION = "restart";

  private static final int MAX_SECTION_COUNT = 64;
  private static final int MAX_TAG_LENGTH = 256;
  private static final int MAX_PORT_TAG_LENGTH = 38;
  private static final Set<String> TASK_FIELDS =
      Set.of("address", "task_id", "slot", "worker", "datacenter", "-first", "-last", "-index");

  private final String text;
  private final SortedSet<String> secretNames = new TreeSet<>();
  private final SortedSet<String> serviceNames = new TreeSet<>();
  private final SortedSet<String> variableNames = new TreeSet<>();
  private final SortedSet<String> exportSections = new TreeSet<>();
  private final SortedSet<String> testedTags = new TreeSet<>();
  private final SortedSet<String> fieldNames = new TreeSet<>();

  /** Throws an {@link IllegalArgumentException} that names the cause if {@code text} is invalid. */
  public FileTemplate(String text) {
    this.text = text;
    try {
      Mustache.compiler().compile(text).visit(new NameCollector());
    } catch (MustacheException invalid) {
      throw new IllegalArgumentException(invalid.getMessage(), invalid);
    }
  }

  public SortedSet<String> getSecretNames() {
    return secretNames;
  }

  public SortedSet<String> getServiceNames() {
    return serviceNames;
  }

  /** Returns the task's variables that the template reads. Only the worker knows their values. */
  public SortedSet<String> getVariableNames() {
    return variableNames;
  }

  /** Returns the names of the sections over exported jobs, such as {@code exports.public}. */
  public SortedSet<String> getExportSections() {
    return exportSections;
  }

  /** Returns the tag of each {@code tagged.TAG} section. */
  SortedSet<String> getTestedTags() {
    return testedTags;
  }

  /** Returns the fields of a listed task that any section names, such as {@code ports.http}. */
  public SortedSet<String> getFieldNames() {
    return fieldNames;
  }

  public boolean usesTaskId() {
    return fieldNames.contains("task_id");
  }

  /** Throws an {@link IllegalArgumentException} if a value is missing or a limit is exceeded. */
  public String render(Map<String, Object> values, RenderBudget budget) {
    var output = new BoundedWriter(budget);
    try {
      Mustache.compiler()
          .escapeHTML(false)
          .withCollector(new BoundedCollector(budget))
          .compile(text)
          .execute(values, output);
    } catch (MustacheException failure) {
      throw new IllegalArgumentException(failure.getMessage(), failure);
    }
    return output.builder.toString();
  }

  private final class NameCollector implements Mustache.Visitor {
    private int sectionCount;

    @Override
    public void visitText(String text) {}

    @Override
    public void visitVariable(String name) {
      checkLength(name);
      if (name.startsWith(SECRET_PREFIX)) {
        secretNames.add(name.substring(SECRET_PREFIX.length()));
      } else if (name.startsWith(VARIABLE_PREFIX)) {
        variableNames.add(name.substring(VARIABLE_PREFIX.length()));
      } else if (TASK_FIELDS.contains(name) || name.startsWith("ports.")) {
        fieldNames.add(name);
      } else if (exportSections.isEmpty() || !ExportValues.FIELDS.contains(name)) {
        throw new IllegalArgumentException(
            ("unknown name {{%s}}; expected secrets.NAME or env.NAME, or inside {{#services.JOB}}"
                    + " one of address, ports.NAME, task_id, slot, worker and datacenter, or inside {{#exports}} or"
                    + " {{#routes}} one of namespace, job, id, host, path, tasks and port")
                .formatted(name));
      }
    }

    @Override
    public boolean visitSection(String name) {
      if (++sectionCount > MAX_SECTION_COUNT) {
        throw new IllegalArgumentException(
            "has more than %d sections".formatted(MAX_SECTION_COUNT));
      }
      if (name.startsWith(SERVICE_PREFIX)) {
        checkLength(name);
        serviceNames.add(name.substring(SERVICE_PREFIX.length()));
      } else if (ExportValues.isSection(name)) {
        checkLength(name);
        exportSections.add(name);
      } else if (name.startsWith(ExportValues.TAGGED_PREFIX) && !exportSections.isEmpty()) {
        checkLength(name);
        testedTags.add(name.substring(ExportValues.TAGGED_PREFIX.length()));
      } else if (name.startsWith(VARIABLE_PREFIX)) {
        throw new IllegalArgumentException(
            "%s cannot be a section, because the worker inserts its value after the rendering"
                .formatted(name));
      } else {
        visitVariable(name);
      }
      return true;
    }

    /** Each lookup takes time in proportion to the name's length, and counts as one step. */
    private static void checkLength(String name) {
      int maxLength = name.startsWith("ports.") ? MAX_PORT_TAG_LENGTH : MAX_TAG_LENGTH;
      if (name.length() > maxLength) {
        throw new IllegalArgumentException(
            "the name {{%s...}} has more than %d characters"
                .formatted(name.substring(0, MAX_PORT_TAG_LENGTH), maxLength));
      }
    }

    @Override
    public boolean visitInvertedSection(String name) {
      return visitSection(name);
    }

    @Override
    public boolean visitInclude(String name) {
      throw new IllegalArgumentException("cannot include another template: " + name);
    }

    @Override
    public boolean visitParent(String name) {
      return visitInclude(name);
    }

    @Override
    public boolean visitBlock(String name) {
      return visitInclude(name);
    }
  }

  /** Counts lookups and iterations, since nested sections can take long without any output. */
  private static final class BoundedCollector extends BasicCollector {
    private final RenderBudget budget;
    // Charged with the next section, because the library wraps an exception of a lookup.
    private int lookupCount;

    BoundedCollector(RenderBudget budget) {
      this.budget = budget;
    }

    @Override
    public @Nullable Iterator<?> toIterator(Object value) {
      budget.addSteps(lookupCount);
      lookupCount = 0;
      if (!(value instanceof List<?> list)) {
        return null;
      }
      budget.addSteps(list.size());
      return list.iterator();
    }

    @Override
    public Mustache.@Nullable VariableFetcher createFetcher(Object context, String name) {
      Mustache.VariableFetcher fetcher =
          context instanceof Map<?, ?> ? super.createFetcher(context, name) : null;
      return fetcher == null
          ? null
          : (map, key) -> {
            lookupCount++;
            return fetcher.get(map, key);
          };
    }

    @Override
    public <K, V> Map<K, V> createFetcherCache() {
      return new HashMap<>();
    }
  }

  private static final class BoundedWriter extends Writer {
    final StringBuilder builder = new StringBuilder();
    private final RenderBudget budget;

    BoundedWriter(RenderBudget budget) {
      this.budget = budget;
    }

    @Override
    public void write(String text) {
      budget.addSteps(text.isEmpty() ? 1 : 0);
      budget.addBytes(Utf8.encodedLength(text));
      builder.append(text);
    }

    @Override
    public void write(char[] characters, int offset, int length) {
      write(new String(characters, offset, length));
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
