package dev.tiller.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnvFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void quotesCommentsAndExportAreParsed(String lineEnd) {
    String text =
        """
        # comment

          export PLAIN = a b=c # comment
        HASH=#a#b
        EMPTY=
        db.url='x "y" \\n # z'
        ESCAPED="a\\"b\\n\\u00e9\\/\\d$1" # comment
        LAST=1
        LAST=2\
        """;

    assertThat(EnvFile.parseVariables("\uFEFF" + text.replace("\n", lineEnd)))
        .isEqualTo(
            Map.of(
                "PLAIN", "a b=c",
                "HASH", "#a#b",
                "EMPTY", "",
                "db.url", "x \"y\" \\n # z",
                "ESCAPED", "a\"b\né/\\d$1",
                "LAST", "2"));
  }

  @Test
  void quotedValueMayHaveManyLinesAndEscapes() {
    assertThat(EnvFile.parseVariables("KEY=\"" + "a\\t\n".repeat(100_000) + "\""))
        .containsEntry("KEY", "a\t\n".repeat(100_000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"secret", "1A=secret", "B='secret", "B=\"se\"cret", "B=\"secret\\u0000\""})
  void errorNamesTheLineButNotItsText(String line) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EnvFile.parseVariables("A=1\n" + line + "\n"))
        .withMessageStartingWith("line 2 ")
        .withMessageNotContaining("cret");
  }
}
