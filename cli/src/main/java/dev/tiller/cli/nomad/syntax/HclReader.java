package dev.tiller.cli.nomad.syntax;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.openrewrite.hcl.internal.grammar.HCLParser.AttributeContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.BlockContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.BodyContentContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.BodyContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ExpressionContext;

/** Reads an HCL job file: it resolves variables and locals, and expands dynamic blocks. */
public final class HclReader {
  private static final String FILE_TYPE = "file";

  private final InputVariables inputs;
  private final HclEvaluator globals;

  // By reference, such as "var.image" or "local.tags".
  private final Map<String, Supplier<Object>> definitions = new HashMap<>();
  private final Map<String, Object> values = new HashMap<>();
  private final Set<String> openReferences = new HashSet<>();

  private HclReader(Path file, InputVariables inputs) {
    this.inputs = inputs;
    this.globals =
        new HclEvaluator(
            Map.of(
                "var", new HclEvaluator.LazyObject(name -> resolveReference("var." + name)),
                "local", new HclEvaluator.LazyObject(name -> resolveReference("local." + name))),
            new HclFunctions(file.resolveSibling("")));
  }

  /** Returns a block whose children are the top-level blocks of {@code text}, from {@code file}. */
  public static Block readFile(Path file, String text, InputVariables inputs) {
    var reader = new HclReader(file, inputs);
    var root = new Block(FILE_TYPE, "", 1);
    List<BodyContentContext> contents =
        HclSyntax.parseBody(text).bodyContent().stream()
            .filter(content -> content.block() == null || !reader.addDefinitions(content.block()))
            .toList();
    addContents(root, contents, reader.globals);
    return root;
  }

  /** Returns whether {@code block} is one that defines variables or locals. */
  private boolean addDefinitions(BlockContext block) {
    String type = block.Identifier().getText();
    BodyContext body = block.blockExpr().body();
    if (type.equals("variable")) {
      String name = getLabel(block);
      ExpressionContext valueType = findAttribute(body, "type");
      defineVariable(
          name, valueType == null ? "" : valueType.getText(), findAttribute(body, "default"));
      return true;
    } else if (!type.equals("variables") && !type.equals("locals")) {
      return false;
    }
    for (BodyContentContext content : body.bodyContent()) {
      AttributeContext attribute = content.attribute();
      String name = content.getStart().getText();
      if (attribute == null) {
        throw new SourceException(content.getStart().getLine(), "expected NAME = VALUE");
      } else if (type.equals("locals")) {
        definitions.put("local." + name, () -> globals.evaluate(attribute.expression()));
      } else {
        defineVariable(name, "", attribute.expression());
      }
    }
    return true;
  }

  private void defineVariable(String name, String type, @Nullable ExpressionContext defaultValue) {
    definitions.put(
        "var." + name,
        () -> {
          Object value = inputs.findValue(name, type, globals);
          if (value == null && defaultValue != null) {
            value = globals.evaluate(defaultValue);
          } else if (value == null) {
            throw new IllegalArgumentException(
                "the variable %1$s has no value; pass --var %1$s=VALUE".formatted(name));
          }
          return HclTypes.convertValue(value, type);
        });
  }

  private Object resolveReference(String reference) {
    Object value = values.get(reference);
    Supplier<Object> definition = definitions.get(reference);
    if (value != null) {
      return value;
    } else if (definition == null) {
      throw new IllegalArgumentException(reference + " is not declared");
    } else if (!openReferences.add(reference)) {
      throw new IllegalArgumentException(reference + " depends on itself");
    }
    try {
      value = definition.get();
    } finally {
      openReferences.remove(reference);
    }
    values.put(reference, value);
    return value;
  }

  private static void addContents(
      Block parent, List<BodyContentContext> contents, HclEvaluator evaluator) {
    for (BodyContentContext content : contents) {
      String name = HclTemplate.restoreLiteral(content.getStart().getText());
      int line = content.getStart().getLine();
      if (content.attribute() != null) {
        parent.addAttribute(name, evaluator.evaluate(content.attribute().expression()), line);
      } else if (name.equals("dynamic")) {
        try {
          expandDynamicBlock(parent, content.block(), evaluator);
        } catch (IllegalArgumentException invalid) {
          throw new SourceException(line, "dynamic: " + invalid.getMessage());
        }
      } else {
        var child = new Block(name, getLabel(content.block()), line);
        addContents(child, content.block().blockExpr().body().bodyContent(), evaluator);
        parent.addBlock(child);
      }
    }
  }

  private static void expandDynamicBlock(Block parent, BlockContext block, HclEvaluator evaluator) {
    String type = getLabel(block);
    BodyContext body = block.blockExpr().body();
    ExpressionContext collection = findAttribute(body, "for_each");
    ExpressionContext iterator = findAttribute(body, "iterator");
    ExpressionContext labels = findAttribute(body, "labels");
    BlockContext content = findBlock(body, "content");
    if (collection == null || content == null) {
      throw new IllegalArgumentException("for_each and content are required");
    }
    HclEvaluator.forEachElement(
        evaluator.evaluate(collection),
        (key, value) -> {
          HclEvaluator scope =
              evaluator.withVariable(
                  iterator == null ? type : iterator.getText(), Map.of("key", key, "value", value));
          List<Object> labelValues =
              labels == null ? List.of() : Values.toList(scope.evaluate(labels));
          var child =
              new Block(
                  type,
                  labelValues.isEmpty() ? "" : Values.toText(labelValues.getFirst()),
                  block.getStart().getLine());
          addContents(child, content.blockExpr().body().bodyContent(), scope);
          parent.addBlock(child);
        });
  }

  private static String getLabel(BlockContext block) {
    return block.blockLabel().isEmpty()
        ? ""
        : HclTemplate.restoreLiteral(block.blockLabel(0).getText().replace("\"", ""));
  }

  private static @Nullable ExpressionContext findAttribute(BodyContext body, String name) {
    BodyContentContext content = findContent(body, name);
    return content == null || content.attribute() == null ? null : content.attribute().expression();
  }

  private static @Nullable BlockContext findBlock(BodyContext body, String type) {
    BodyContentContext content = findContent(body, type);
    return content == null ? null : content.block();
  }

  private static @Nullable BodyContentContext findContent(BodyContext body, String name) {
    return body.bodyContent().stream()
        .filter(content -> content.getStart().getText().equals(name))
        .findFirst()
        .orElse(null);
  }
}
