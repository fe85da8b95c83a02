package dev.tiller.bench.trace;

import static java.util.Objects.requireNonNullElse;

import dev.tiller.bench.trace.TraceEvent.Configure;
import dev.tiller.bench.trace.TraceEvent.Phase;
import dev.tiller.core.model.Namespaces;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** The events of a trace, in file order. */
public record Trace(List<Line> lines) {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** An event and the index of its line in the file, from 0. */
  public record Line(int index, TraceEvent event) {}

  public static Trace of(List<? extends TraceEvent> events) {
    List<Line> lines = new ArrayList<>(events.size());
    events.forEach(event -> lines.add(new Line(lines.size(), event)));
    return new Trace(lines);
  }

  /** Reads a trace; throws IllegalArgumentException, naming the line, if an event is invalid. */
  public static Trace readTrace(Path file) throws IOException {
    ObjectReader eventReader = TraceJson.MAPPER.readerFor(TraceEvent.class);
    List<Line> lines = new ArrayList<>();
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      String text;
      for (int index = 0; (text = reader.readLine()) != null; index++) {
        if (index == 0 && text.startsWith(BYTE_ORDER_MARK)) {
          text = text.substring(1);
        }
        if (!text.isBlank()) {
          lines.add(new Line(index, parseEvent(eventReader, text, file, index)));
        }
      }
    }
    return new Trace(lines);
  }

  public void writeTrace(Writer output) throws IOException {
    ObjectWriter eventWriter = TraceJson.MAPPER.writerFor(TraceEvent.class);
    for (Line line : lines) {
      output.write(eventWriter.writeValueAsString(line.event()));
      output.write('\n');
    }
    output.flush();
  }

  /** Returns setup events in file order, and measure events in order of time. */
  public List<Line> selectPhase(Phase phase) {
    Stream<Line> selected = lines.stream().filter(line -> line.event().phase() == phase);
    return phase == Phase.SETUP
        ? selected.toList()
        : selected.sorted(Comparator.comparingDouble(line -> line.event().atMs())).toList();
  }

  public <T extends TraceEvent> Stream<T> selectEvents(Class<T> type) {
    return lines.stream().map(Line::event).filter(type::isInstance).map(type::cast);
  }

  public Configure getConfiguration() {
    return selectEvents(Configure.class).findFirst().orElse(Configure.of("custom", List.of()));
  }

  /** Returns the mean rate of the measure phase, which counts as at least a second. */
  public int computeEventsPerSecond() {
    List<Line> measured = selectPhase(TraceEvent.Phase.MEASURE);
    return measured.isEmpty()
        ? 0
        : (int) (measured.size() * 1_000.0 / Math.max(1_000, measured.getLast().event().atMs()));
  }

  /** Returns the name by which the servers know the job. */
  public String qualifyJobName(String jobId) {
    String condition =
        selectEvents(TraceEvent.Submit.class)
            .filter(submit -> submit.jobId().equals(jobId))
            .findFirst()
            .map(submit -> submit.job().condition())
            .orElse(null);
    return Namespaces.qualifyName(getConfiguration().resolveNamespace(condition), jobId);
  }

  private static TraceEvent parseEvent(ObjectReader reader, String text, Path file, int index) {
    String problem;
    try {
      TraceEvent event = reader.readValue(text);
      if (event != null && event.phase() != null && event.atMs() >= 0) {
        return event;
      }
      problem = "phase is required, and at_ms must not be negative";
    } catch (JacksonException e) {
      problem =
          e.getCause() instanceof IllegalArgumentException cause
              ? requireNonNullElse(cause.getMessage(), e.getOriginalMessage())
              : e.getOriginalMessage();
    }
    throw new IllegalArgumentException("%s:%d: %s".formatted(file, index + 1, problem));
  }
}
