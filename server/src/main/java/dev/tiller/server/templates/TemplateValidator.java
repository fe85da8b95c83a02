package dev.tiller.server.templates;

import com.samskivert.mustache.Mustache;
import dev.tiller.client.model.ExportedService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The checks of a submitted template, which one that is already stored need not pass. */
public final class TemplateValidator implements Mustache.Visitor {
  private TemplateValidator() {}

  /** Throws an {@link IllegalArgumentException} that names the cause if {@code text} is invalid. */
  public static FileTemplate parseTemplate(String text) {
    FileTemplate template;
    try {
      template = new FileTemplate(text);
    } catch (IndexOutOfBoundsException failure) {
      throw new IllegalArgumentException("has an empty tag", failure);
    }
    // After a change of the delimiters, braces are text.
    if (!text.contains("{{=")) {
      Mustache.compiler().compile(text).visit(new TemplateValidator());
    }
    Map<String, Object> values = new HashMap<>();
    template.getSecretNames().forEach(name -> values.put(FileTemplate.SECRET_PREFIX + name, ""));
    template
        .getVariableNames()
        .forEach(name -> values.put(FileTemplate.VARIABLE_PREFIX + name, ""));
    template
        .getServiceNames()
        .forEach(name -> values.put(FileTemplate.SERVICE_PREFIX + name, List.of()));
    try {
      for (List<ExportedService> services : createSampleExports(template)) {
        values.putAll(ExportValues.createValues(template, services));
        var _ = template.render(values, new RenderBudget(Integer.MAX_VALUE, Integer.MAX_VALUE));
      }
    } catch (IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          failure.getMessage()
              + "; a task's fields exist only inside {{#services.JOB}}"
              + (template.getExportSections().isEmpty()
                  ? ""
                  : ", or with {{port}} in place of {{ports.NAME}} inside {{#exports}}{{#tasks}}"),
          failure);
    }
    return template;
  }

  /**
   * Returns lists that enter the template's sections, so that a misplaced field fails now and not
   * at another namespace's deployment. Each list has at most one job, so nesting multiplies no
   * work.
   */
  private static List<List<ExportedService>> createSampleExports(FileTemplate template) {
    List<List<ExportedService>> samples = new ArrayList<>(List.of(List.of()));
    if (template.getExportSections().isEmpty()) {
      return samples;
    }
    List<String> sectionTags =
        template.getExportSections().stream()
            .map(section -> section.substring(section.indexOf('.') + 1))
            .toList();
    List<String> allTags =
        Stream.concat(sectionTags.stream(), template.getTestedTags().stream()).toList();
    List<String> routes = List.of("host/");
    var tasks = List.of(new ExportedService.Endpoint(1, 0, "", "", "", 1));
    for (List<String> tags : List.of(sectionTags, allTags)) {
      samples.add(List.of(new ExportedService("", "", tags, routes, routes, tasks)));
      samples.add(List.of(new ExportedService("", "", tags, List.of(), List.of(), List.of())));
    }
    return samples;
  }

  @Override
  public void visitText(String text) {
    if (text.contains("{{")) {
      throw new IllegalArgumentException(
          "has {{ without }}; to write {{ as text, change the delimiters with {{=<% %>=}}");
    }
  }

  @Override
  public void visitVariable(String name) {}

  @Override
  public boolean visitInclude(String name) {
    return false;
  }

  @Override
  public boolean visitSection(String name) {
    return true;
  }

  @Override
  public boolean visitInvertedSection(String name) {
    return true;
  }
}
