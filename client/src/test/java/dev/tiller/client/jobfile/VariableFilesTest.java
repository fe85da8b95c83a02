package dev.tiller.client.jobfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariableFilesTest {
  private static final Map<String, String> EXPECTED =
      Map.of("tag", "1.10", "url", "http://a/#b=c", "text", "x # y", "empty", "");

  @TempDir Path directory;

  @Test
  void everyFormatGivesTheValuesAsWritten() throws IOException {
    assertThat(readVariables("v.yaml", "tag: 1.10\nurl: http://a/#b=c\ntext: 'x # y'\nempty: ''"))
        .isEqualTo(EXPECTED);
    assertThat(
            readVariables(
                "v.json",
                "{\"tag\": 1.10, \"url\": \"http://a/#b=c\", \"text\": \"x # y\", \"empty\": \"\"}"))
        .isEqualTo(EXPECTED);
    assertThat(
            readVariables(
                ".env",
                "\uFEFF# c\r\nexport tag = 1.10 # c\r\n\r\nurl=http://a/#b=c\r\ntext=\"x # y\"\r\nempty=\r\n"))
        .isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v.env  | a=1;a=2      | :2: variable a is set twice
          v.env  | a=1;b: 2     | :2: expected NAME=VALUE
          v.env  | a="1;2"      | :1: the quoted value of a must end on its line
          v.yaml | a: 1;b:      | :2: variable "b" has no value
          v.yaml | a: 1;b: [2]  | :2: variable "b" must be text or a number
          v.yaml | a=1          | :1: expected one mapping
          """)
  void invalidFileNamesItsLine(String name, String lines, String message) {
    assertThatThrownBy(() -> readVariables(name, lines.replace(';', '\n')))
        .hasMessageContaining(name + message);
  }

  private Map<String, String> readVariables(String name, String text) throws IOException {
    return VariableFiles.readVariables(Files.writeString(directory.resolve(name), text));
  }
}
