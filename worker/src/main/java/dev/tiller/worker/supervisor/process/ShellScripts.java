package dev.tiller.worker.supervisor.process;

import com.google.common.base.CharMatcher;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the arguments of a command that a shell may parse as code. In doubt an argument counts as
 * code: a shell has the task's variables, and expands {@code ${NAME}} itself.
 */
public final class ShellScripts {
  private static final String DIRECTORY = "(\\S*/)?";
  private static final String VARIANT = "([-.]?(static|\\d[\\d.]*))?";
  private static final String POSIX_NAME = "r?(a|ba|bo|da|hu|(l|lo|m|o|pd)?k|o|po|y|ya|z)?sh";

  /** Programs that take shell code in an option, with other rules than those of sh. */
  private static final String OTHER_NAME =
      "t?csh|bsd-csh|fish|pwsh|xonsh|elvish|su|runuser|sg|flock|script";

  private static final Pattern POSIX_SHELL = Pattern.compile(DIRECTORY + POSIX_NAME + VARIANT);
  private static final Pattern OTHER_SHELL =
      Pattern.compile("%s(%s)%s".formatted(DIRECTORY, OTHER_NAME, VARIANT));

  /** These are also common arguments, so they count only as the program or with a directory. */
  private static final Pattern SHORT_SHELL = Pattern.compile(DIRECTORY + "(nu|rc|es)");

  private static final Pattern POSIX_COMMAND_OPTION =
      Pattern.compile("(?s)[-+][A-Za-z0-9]*c.*|--cmdline");
  private static final Pattern COMMAND_OPTION =
      Pattern.compile("(?is)[-+][a-z0-9]*c.*|--[a-z-]*command.*");

  /** A whole command line in one argument, as "env -S" takes it. */
  private static final Pattern COMMAND_LINE =
      Pattern.compile(
          "(?s)(^|-S|[\\s=/])(%s|%s)%s\\s(.*\\s)?[-+][A-Za-z]*c"
              .formatted(POSIX_NAME, OTHER_NAME, VARIANT));

  /** The option letters that take a value in some shell. */
  private static final CharMatcher VALUE_OPTION = CharMatcher.anyOf("oORT");

  private ShellScripts() {}

  /**
   * Returns the indexes of the arguments that may be code. Both lists count, since a variable may
   * name the shell or one of its options.
   */
  public static BitSet findScripts(List<String> command, List<String> expandedCommand) {
    var scripts = new BitSet();
    markScripts(command, scripts);
    markScripts(expandedCommand, scripts);
    for (int index = 0; index < command.size(); index++) {
      if (COMMAND_LINE.matcher(command.get(index)).find()) {
        scripts.set(index);
      }
    }
    return scripts;
  }

  private static void markScripts(List<String> command, BitSet scripts) {
    for (int index = 0; index < command.size(); index++) {
      String argument = command.get(index);
      if (POSIX_SHELL.matcher(argument).matches()) {
        markPosixScript(command, index, scripts);
      } else if (OTHER_SHELL.matcher(argument).matches()
          || ((index == 0 || argument.contains("/")) && SHORT_SHELL.matcher(argument).matches())) {
        for (int option = index + 1; option < command.size(); option++) {
          if (COMMAND_OPTION.matcher(command.get(option)).matches()) {
            scripts.set(option, command.size());
            break;
          }
        }
      }
    }
  }

  /** With -c among its options, a shell runs its first operand. */
  private static void markPosixScript(List<String> command, int shellIndex, BitSet scripts) {
    boolean hasCommandOption = false;
    int possibleValueCount = 0;
    for (int index = shellIndex + 1; index < command.size(); index++) {
      String argument = command.get(index);
      boolean isOption = argument.startsWith("-") || argument.startsWith("+");
      hasCommandOption |= POSIX_COMMAND_OPTION.matcher(argument).matches();
      // ksh runs an operand that names no file as a command.
      if (hasCommandOption
          || (command.get(shellIndex).contains("ksh")
              && !argument.matches("(\\$\\{TILLER_TASK_DIR})?[^$]*"))) {
        scripts.set(index);
      }
      if (argument.startsWith("--")) {
        possibleValueCount = argument.equals("--") || argument.contains("=") ? 0 : 1;
      } else if (isOption) {
        possibleValueCount = VALUE_OPTION.countIn(argument);
      } else if (possibleValueCount-- == 0) {
        return;
      }
    }
  }
}
