package dev.tiller.server.templates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.model.ExportedService;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportValuesTest {
  private static final List<ExportedService> SERVICES =
      List.of(
          new ExportedService(
              "maps",
              "api",
              List.of("a.b=c"),
              List.of("a.com/", "a.com/api"),
              List.of(),
              List.of(new ExportedService.Endpoint(7, 0, "w", "dc1", "10.0.0.1", 80))),
          new ExportedService(
              "maps",
              "web",
              List.of("public"),
              List.of("a.com/a", "a.com/api"),
              List.of(),
              List.of()));

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          {{#exports}}[{{id}}{{#tasks}} {{address}}:{{port}}{{/tasks}}]{{/exports}}; [maps:api 10.0.0.1:80][maps:web]
          {{#exports.public}}{{namespace}}/{{job}}{{/exports.public}}; maps/web
          {{#exports.a.b=c}}{{#routes}}[{{path}}]{{/routes}}{{/exports.a.b=c}}; [/][/api]
          {{^exports.absent}}none{{/exports.absent}}; none
          {{#exports}}{{^tagged.a.b=c}}{{job}}{{/tagged.a.b=c}}{{/exports}}; web
          {{#routes}}[{{host}}{{path}} {{job}}]{{/routes}}; [a.com/api api][a.com/a web][a.com/ api]
          {{#routes.public}}[{{id}}{{path}}]{{/routes.public}}; [maps:web/api][maps:web/a]
          """)
  void templateListsExportedJobs(String text, String expected) {
    FileTemplate template = TemplateValidator.parseTemplate(text);

    assertThat(
            template.render(
                ExportValues.createValues(template, SERVICES), new RenderBudget(1000, 1000)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{{#exports}}{{tags}}{{/exports}}",
        "{{#exports}}{{#tagged.a}}{{.}}{{/tagged.a}}{{/exports}}",
        "{{#exports}}{{#tasks}}{{ports.http}}{{/tasks}}{{/exports}}",
        "{{#exports.a}}{{#tagged.b}}{{address}}{{/tagged.b}}{{/exports.a}}",
        "{{#services.web}}{{port}}{{/services.web}}"
      })
  void fieldThatAJobCouldLackOrChooseFreelyIsRefused(String text) {
    assertThatThrownBy(() -> TemplateValidator.parseTemplate(text))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
