package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TextMaskTest {
  @ParameterizedTest
  @ValueSource(strings = {"XYZ", "XYZWVUT", "XYZWVUTS", "XYZÄÖÜ€WVUTSQPONMLKJIHGFEDCBA"})
  void noTruncationLeavesAPartOfAValue(String value) {
    var mask = new TextMask(List.of(value));
    byte[] text = ("before " + value + " after").getBytes(UTF_8);

    for (int maxBytes = 0; maxBytes <= text.length; maxBytes++) {
      assertThat(List.of(mask.maskHead(text, maxBytes), mask.maskTail(text, maxBytes)))
          .allMatch(masked -> masked.matches("[a-z <>]*"));
    }
    assertThat(mask.maskHead(text, text.length)).isEqualTo("before <redacted> after");
  }

  @Test
  void valueIsMaskedInTheFormsInWhichProgramsPrintIt() {
    var mask = new TextMask(List.of("A\"B\\C\n  D\n", "FIRST-LINE\nSECOND-LINE", ""));

    assertThat(
            List.of(
                "A\"B\\C\n  D",
                "A\"B\\C D",
                "A\\\"B\\\\C\\n  D",
                "A\\\\\\\"B\\\\\\\\C\\\\n  D",
                "SECOND-LINE",
                "FIRST-LI"))
        .map(form -> mask.maskText("got=" + form + "."))
        .containsOnly("got=<redacted>.");
  }
}
