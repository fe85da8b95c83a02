package dev.tiller.cli.nomad;

import com.google.errorprone.annotations.FormatMethod;
import dev.tiller.cli.nomad.Finding.Kind;
import dev.tiller.cli.nomad.syntax.Block;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the findings of one file. */
final class Findings {
  private final Set<Finding> findings = new LinkedHashSet<>();
  private final Map<String, String> sourcesByName;

  /** All files of an import share {@code sourcesByName}, for {@link #checkUniqueName}. */
  Findings(Map<String, String> sourcesByName) {
    this.sourcesByName = sourcesByName;
  }

  /**
   * Reports if {@code source} and another construct both become {@code name}, such as "secret a".
   */
  void checkUniqueName(int line, String name, String source) {
    String other = sourcesByName.putIfAbsent(name, source);
    if (other != null && !other.equals(source)) {
      addUnsupported(line, "%s and %s become the same %s; rename one", other, source, name);
    }
  }

  @FormatMethod
  void addNote(int line, String format, Object... arguments) {
    findings.add(new Finding(line, Kind.NOTE, format.formatted(arguments)));
  }

  @FormatMethod
  void addUnsupported(int line, String format, Object... arguments) {
    findings.add(new Finding(line, Kind.UNSUPPORTED, format.formatted(arguments)));
  }

  /** Reports {@code block} as a whole, so that its members are not reported again. */
  @FormatMethod
  void skipBlock(Block block, String format, Object... arguments) {
    block.markRead();
    addUnsupported(block.getLine(), format, arguments);
  }

  List<Finding> listByLine() {
    return findings.stream().sorted(Comparator.comparingInt(Finding::line)).toList();
  }
}
