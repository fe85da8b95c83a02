package dev.tiller.cli.nomad;

import dev.tiller.worker.supervisor.process.ShellScripts;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Nomad replaces references in a script before the shell starts. Tiller leaves them to it. */
final class ScriptReferences {
  private static final Pattern POSIX_SHELL = Pattern.compile("(.*/)?(a|ba|da|k|mk|z)?sh");
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{([\\w.-]+)}");
  private static final Pattern QUOTED_HEREDOC = Pattern.compile("<<-?\\s*['\"\\\\]");

  /** The constructs in which quotes nest or do not count. */
  private static final Pattern OTHER_QUOTING = Pattern.compile("\\$\\(|`|<<|#");

  private ScriptReferences() {}

  /** Reports each reference in a script among {@code arguments} that may stay unexpanded. */
  static void reportUnexpandedReferences(List<String> arguments, int line, Findings findings) {
    List<String> command = new ArrayList<>(arguments);
    if (!command.isEmpty() && command.getFirst().startsWith("-")) {
      // The image's entrypoint may be a shell.
      command.addFirst("sh");
    }
    boolean isPosix = command.stream().anyMatch(POSIX_SHELL.asMatchPredicate());
    for (int index : ShellScripts.findScripts(command, command).stream().toArray()) {
      String argument = command.get(index);
      for (MatchResult reference : REFERENCE.matcher(argument).results().toList()) {
        if (!isPosix
            || !reference.group(1).matches("\\w+")
            || mayBeQuoted(argument.substring(0, reference.start()))) {
          findings.addUnsupported(
              line,
              "%s in a script: Tiller leaves it to the shell, which may not expand it there",
              reference.group());
        }
      }
    }
  }

  /** Returns whether a "$" after {@code prefix} may be literal text for a POSIX shell. */
  private static boolean mayBeQuoted(String prefix) {
    if (QUOTED_HEREDOC.matcher(prefix).find()
        || (OTHER_QUOTING.matcher(prefix).find() && prefix.contains("'"))) {
      return true;
    }
    char openQuote = 0;
    boolean isEscaped = false;
    for (int index = 0; index < prefix.length(); index++) {
      char character = prefix.charAt(index);
      if (isEscaped) {
        isEscaped = false;
      } else if (character == '\\' && openQuote != '\'') {
        isEscaped = true;
      } else if (character == openQuote) {
        openQuote = 0;
      } else if (openQuote == 0 && (character == '\'' || character == '"')) {
        openQuote = character;
      }
    }
    return isEscaped || openQuote == '\'';
  }
}
