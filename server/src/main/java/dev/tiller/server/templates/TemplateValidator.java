package dev.tiller.server.templates;

import com.samskivert.mustache.Mustache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
        .getServiceNames()
        .forEach(name -> values.put(FileTemplate.SERVICE_PREFIX + name, List.of()));
    try {
      var _ = template.render(values, new RenderBudget(Integer.MAX_VALUE, Integer.MAX_VALUE));
    } catch (IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          failure.getMessage() + "; a task's fields exist only inside {{#services.JOB}}", failure);
    }
    return template;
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
