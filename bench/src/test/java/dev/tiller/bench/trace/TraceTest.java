package dev.tiller.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.bench.scenario.Condition;
import dev.tiller.bench.scenario.Scenario;
import dev.tiller.bench.scenario.Variant;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceTest {
  private static final String STOP = "{'at_ms':9.5,'phase':'measure','op':'stop','job_id':'j1'}";

  @TempDir Path directory;

  @Test
  void writtenTraceIsReadBackUnchanged() throws IOException {
    Trace trace = Scenario.CHAOS.generateTrace(0.01, 1, Variant.of(EnumSet.allOf(Condition.class)));
    var text = new StringWriter();
    trace.writeTrace(text);

    assertThat(readTrace(text.toString())).isEqualTo(trace);
  }

  @Test
  void byteOrderMarkAndCarriageReturnsAndBlankLinesKeepLineIndexes() throws IOException {
    var event = new TraceEvent.Stop(9.5, TraceEvent.Phase.MEASURE, "j1", false);

    assertThat(readTrace("\uFEFF" + STOP + "\r\n\r\n" + STOP).lines())
        .containsExactly(new Trace.Line(0, event), new Trace.Line(2, event));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'phase':'measure','op':'scale','job_id':'j'} | count are required
          {'phase':'measure','op':'scale','job_id':'j','count':1.5} | 1.5
          {'phase':'measure','op':'stop','job_id':'j','prge':true} | prge
          {'phase':'measure','op':'restart'} | restart
          {'op':'stop','job_id':'j'} | phase is required
          {'phase':'measure','op':'fault','kind':'drain','target':'leader'} | does not apply
          {'phase':'measure','op':'fault','kind':'kill','target':'laeder'} | target=laeder
          {'phase':'setup','op':'submit','job':{'id':'j','memory_mb':1}} | job.cpu
          {'phase':'measure' | end-of-input
          """)
  void invalidEventIsReportedWithItsLineAndCause(String line, String expectedCause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readTrace(STOP + "\n" + line))
        .withMessageContaining("trace.jsonl:2: ")
        .withMessageContaining(expectedCause);
  }

  private Trace readTrace(String text) throws IOException {
    return Trace.readTrace(
        Files.writeString(directory.resolve("trace.jsonl"), text.replace('\'', '"')));
  }
}
