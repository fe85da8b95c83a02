package dev.tiller.server.tracing;

import dev.tiller.core.model.Command;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * The points between a job's submission and its task's assignment at which work changes threads or
 * servers. Each can be recorded as a Flight Recorder event. That is off unless a recording enables
 * {@link #EVENT_NAME}, as {@code tiller-bench --hops} does; journal/hops.md has the figures.
 */
public enum Hop {
  /** With the job's name, up to {@link #PLANNED}. An HTTP thread has parsed the submission. */
  ACCEPTED,
  FORWARDED,
  /** On the leader's consensus thread, unless the leader accepted it. */
  RECEIVED,
  QUEUED,
  DECIDED,
  PLANNING,
  PLANNED,
  /** With the highest task id so far, and the entry's sequence. */
  PROPOSED,
  /** With the last log index, up to {@link #COMMITTED}. The consensus thread has the entries. */
  APPENDED,
  WRITING,
  WRITTEN,
  COMMITTED,
  /** With the sequence and the log index. */
  APPLIED,
  /** With the sequence. */
  PUBLISHED,
  /** With the task's id. */
  ASSIGNED;

  public static final String EVENT_NAME = "dev.tiller.Hop";

  @Name(EVENT_NAME)
  @Enabled(false)
  @StackTrace(false)
  @SuppressWarnings("UnusedVariable") // Flight Recorder reads the fields.
  private static final class HopEvent extends Event {
    String hop = "";
    // System.nanoTime, which all processes of a host share.
    long nanos;
    String jobName = "";
    long number;
    long secondNumber;
  }

  /** Ignores every command other than a job's submission. */
  public void recordCommand(Command command) {
    if (command.hasPutJob()) {
      recordJob(command.getPutJob().getSpec().getName());
    }
  }

  public void recordJob(String jobName) {
    commitEvent(jobName, 0, 0);
  }

  public void recordNumbers(long number, long secondNumber) {
    commitEvent("", number, secondNumber);
  }

  private void commitEvent(String jobName, long number, long secondNumber) {
    // The first event would load the recorder's metadata, on the consensus thread.
    if (!FlightRecorder.isInitialized()) {
      return;
    }
    var event = new HopEvent();
    if (event.isEnabled()) {
      event.hop = name();
      event.nanos = System.nanoTime();
      event.jobName = jobName;
      event.number = number;
      event.secondNumber = secondNumber;
      event.commit();
    }
  }
}
