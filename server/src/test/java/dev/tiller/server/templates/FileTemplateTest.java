package dev.tiller.server.templates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileTemplateTest {
  private static final Map<String, Object> TASK =
      Map.of("address", "10.0.0.1", "ports", Map.of("http", 80));

  private static RenderBudget createBudget() {
    return new RenderBudget(1 << 20, 1_000_000);
  }

  @Test
  void rendersSecretsAsTextAndOneSectionForEachTask() {
    var template =
        new FileTemplate(
            """
            password={{secrets.db.main}}
            {{#services.web}}
            server {{address}}:{{ports.http}}
            {{/services.web}}
            {{^services.idle}}none{{/services.idle}}\
            """);

    assertThat(template.getSecretNames()).containsExactly("db.main");
    assertThat(template.getServiceNames()).containsExactly("idle", "web");
    assertThat(
            template.render(
                Map.of(
                    "secrets.db.main",
                    "<a&{{b}}>",
                    "services.web",
                    List.of(TASK, TASK),
                    "services.idle",
                    List.of()),
                createBudget()))
        .isEqualTo("password=<a&{{b}}>\nserver 10.0.0.1:80\nserver 10.0.0.1:80\nnone");
  }

  @ParameterizedTest
  @CsvSource({
    "{{class.name}}, unknown name",
    "{{#env.A}}x{{/env.A}}, cannot be a section",
    "{{>/etc/passwd}}, cannot include",
    "{{#services.web}}, services.web",
    "{{#entrySet}}{{/entrySet}}, unknown name"
  })
  void invalidTemplateIsRefused(String text, String expectedMessage) {
    assertThatThrownBy(() -> new FileTemplate(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void templateCallsNoMethod() {
    var template = new FileTemplate("{{#services.web}}{{ports.http.class}}{{/services.web}}");

    assertThatThrownBy(() -> template.render(Map.of("services.web", List.of(TASK)), createBudget()))
        .hasMessageContaining("ports.http.class");
  }

  /** I13: the library splits a dotted name at each use, and an empty value adds no output. */
  @Test
  void everyStepHasABoundedCost() {
    assertThatThrownBy(() -> new FileTemplate("{{ports" + ".a".repeat(10_000) + "}}"))
        .hasMessageContaining("characters");
    assertThatThrownBy(() -> new FileTemplate("{{secrets." + "a".repeat(10_000) + "}}"))
        .hasMessageContaining("characters");
    var template =
        new FileTemplate("{{#services.web}}" + "{{secrets.a}}".repeat(1_000) + "{{/services.web}}");
    Map<String, Object> values =
        Map.of("services.web", Collections.nCopies(2_000, TASK), "secrets.a", "");
    assertThatThrownBy(() -> template.render(values, createBudget())).hasMessageContaining("steps");
  }

  @Test
  void nestingWorkAndOutputAreBounded() {
    String open = "{{#services.web}}";
    String close = "{{/services.web}}";
    Map<String, Object> values = Map.of("services.web", Collections.nCopies(2_000, TASK));

    assertThatThrownBy(() -> new FileTemplate(open.repeat(7_000) + close.repeat(7_000)))
        .hasMessageContaining("sections");
    assertThatThrownBy(
            () -> new FileTemplate(open.repeat(3) + close.repeat(3)).render(values, createBudget()))
        .hasMessageContaining("steps");
    assertThatThrownBy(
            () -> new FileTemplate(open + "x".repeat(1_000) + close).render(values, createBudget()))
        .hasMessageContaining("bytes");
  }
}
