package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts a command in a task, or continues its {@code session}. Offsets count the bytes of a stream
 * from its start, so that a repeated request has no further effect.
 *
 * @param keepStdinOpen at the start: later requests send input
 * @param stdinOffset if present, the request only sends {@code stdin}, and returns no output
 * @param kill ends the command
 * @param terminal at the start, gives the command a terminal, whose output is all in stdout. Later
 *     it resizes that, and the request returns no output
 */
@SuppressWarnings("ArrayRecordComponent") // Only encoded; never compared.
public record ExecRequest(
    @Nullable List<String> command,
    @Nullable Boolean keepStdinOpen,
    @Nullable String session,
    @Nullable Long stdoutOffset,
    @Nullable Long stderrOffset,
    @Nullable Long stdinOffset,
    byte @Nullable [] stdin,
    @Nullable Boolean closeStdin,
    @Nullable Boolean kill,
    @Nullable Terminal terminal) {
  /** The size of a terminal, in characters. */
  public record Terminal(int rows, int columns) {}

  public static ExecRequest startCommand(List<String> command, boolean keepStdinOpen) {
    return new ExecRequest(command, keepStdinOpen, null, null, null, null, null, null, null, null);
  }

  /** Like {@link #startCommand}, but the response has no output, and does not wait for any. */
  public static ExecRequest openSession(List<String> command, boolean keepStdinOpen) {
    return new ExecRequest(command, keepStdinOpen, null, null, null, 0L, null, null, null, null);
  }

  /** Like {@link #openSession}, with a terminal and open input. */
  public static ExecRequest openTerminal(List<String> command, Terminal size) {
    return new ExecRequest(command, true, null, null, null, 0L, null, null, null, size);
  }

  public static ExecRequest resizeTerminal(String session, Terminal size) {
    return new ExecRequest(null, null, session, null, null, null, null, null, null, size);
  }

  public static ExecRequest readOutput(String session, long stdoutOffset, long stderrOffset) {
    return new ExecRequest(
        null, null, session, stdoutOffset, stderrOffset, null, null, null, null, null);
  }

  public static ExecRequest sendInput(String session, long offset, byte[] data, boolean close) {
    return new ExecRequest(null, null, session, null, null, offset, data, close, null, null);
  }

  public static ExecRequest killCommand(String session) {
    return new ExecRequest(null, null, session, null, null, null, null, null, true, null);
  }
}
