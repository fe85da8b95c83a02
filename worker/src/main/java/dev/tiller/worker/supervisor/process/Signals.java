package dev.tiller.worker.supervisor.process;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.OptionalInt;

/** The names of Linux's signals, as numbered on x86-64 and ARM64 with glibc. */
public final class Signals {
  private static final List<String> NAMES =
      Splitter.on(' ')
          .splitToList(
              "HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD"
                  + " CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS");
  private static final int SIGRTMIN = 34;
  private static final int SIGRTMAX = 64;

  private Signals() {}

  /** Takes a number, or a name in any case and with or without "SIG", such as "RTMIN+3". */
  public static OptionalInt findNumber(String text) {
    String upperCase = Ascii.toUpperCase(text);
    String name = upperCase.startsWith("SIG") ? upperCase.substring(3) : upperCase;
    Integer number;
    if (NAMES.contains(name)) {
      number = NAMES.indexOf(name) + 1;
    } else if (name.matches("RTMIN(\\+\\d\\d?)?|RTMAX(-\\d\\d?)?")) {
      int offset = name.length() == 5 ? 0 : Integer.parseInt(name.substring(5));
      number = (name.startsWith("RTMIN") ? SIGRTMIN : SIGRTMAX) + offset;
    } else {
      number = Ints.tryParse(name);
    }
    return number == null || number < 1 || number > SIGRTMAX
        ? OptionalInt.empty()
        : OptionalInt.of(number);
  }
}
