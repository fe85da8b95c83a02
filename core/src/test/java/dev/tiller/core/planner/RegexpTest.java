package dev.tiller.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RegexpTest {
  private static final List<String> TOKENS =
      List.of(
          "a",
          "a",
          "b",
          "b",
          "ab",
          "-",
          "1",
          ",",
          ".",
          "\\.",
          "\\d",
          "\\b",
          "\\\\",
          "\\[",
          "\\|",
          "\\x61",
          "\\Qa|\\E",
          "\\pL",
          "*",
          "+",
          "?",
          "{0}",
          "{1,2}",
          "{",
          "}",
          "|",
          "(",
          ")",
          "(?:",
          "(?i)",
          "[",
          "[^",
          "]",
          "[ab]",
          "[]a]",
          "[\\]a]",
          "[[:alpha:]]",
          "^",
          "$",
          "\\E",
          "\\Q");

  @Test
  void prefilterNeverChangesTheResult() {
    var random = new Random(1);
    int rejectedCount = 0;
    for (int round = 0; round < 40_000; round++) {
      String expression = concatenate(random, TOKENS, 7);
      Pattern pattern;
      try {
        pattern = Pattern.compile(expression);
      } catch (PatternSyntaxException _) {
        assertThat(Regexp.compileExpression(expression).matchesValue("a")).isFalse();
        continue;
      }
      Regexp regexp = Regexp.compileExpression(expression);
      for (int index = 0; index < 12; index++) {
        String value = concatenate(random, List.of("aaabbbA-1,.]{}|\\".split("")), 5);
        rejectedCount += regexp.passesPrefilter(value) ? 0 : 1;
        assertThat(regexp.matchesValue(value))
            .as("expression=%s value=%s", expression, value)
            .isEqualTo(pattern.matcher(value).find());
      }
    }
    assertThat(rejectedCount).isGreaterThan(10_000);
  }

  @Test
  void prefilterRequiresTheLiteralsOfOneAlternative() {
    Regexp regexp = Regexp.compileExpression("^gpu-[0-9]+\\.east$|^tpus?-");

    assertThat(regexp.passesPrefilter("gpu-x.east")).isTrue();
    assertThat(regexp.passesPrefilter("tpu-1")).isTrue();
    assertThat(regexp.passesPrefilter("gpu-1.west")).isFalse();
  }

  private static String concatenate(Random random, List<String> parts, int maxCount) {
    var text = new StringBuilder();
    for (int count = random.nextInt(maxCount + 1); count > 0; count--) {
      text.append(parts.get(random.nextInt(parts.size())));
    }
    return text.toString();
  }
}
