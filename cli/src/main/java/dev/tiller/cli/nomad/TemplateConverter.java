package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the common forms of a Go template to Mustache: the environment, the addresses of a
 * service, and values from Nomad's variables, Consul or Vault, which become secrets.
 */
final class TemplateConverter {
  // Until the end, these private-use characters delimit Mustache's tags.
  private static final String OPEN = "\uE003";
  private static final String CLOSE = "\uE004";

  private static final String QUOTED = "[\"`]([^\"`\\\\]*)[\"`]";
  private static final Pattern QUOTED_OR_SPACE = Pattern.compile("(\"[^\"]*\"|`[^`]*`)|\\s+");
  private static final Pattern BINDING = Pattern.compile("(?:\\$\\w+ ?, ?)?(\\$\\w+) ?:= ?(.*)");
  private static final Pattern PIPE = Pattern.compile("(.*) ?\\| ?(toJSON|trimSpace|quote)");

  /** Nothing but secrets, and a job's parameters, which a dispatch may omit. */
  private static final Pattern MAY_BE_EMPTY =
      Pattern.compile("(%s(env\\.(?!TILLER_)|secrets\\.)[\\w.-]+%s)*".formatted(OPEN, CLOSE));

  /** What an expression denotes. */
  private sealed interface Value {}

  private record Text(String mustache) implements Value {}

  private record ServiceList(ServiceAddress service) implements Value {}

  /** A task of a service: the current one of the section at a depth, or the first if that is 0. */
  private record Instance(ServiceAddress service, long sectionDepth) implements Value {}

  /** {@code store} is the function that reads {@code path}, such as "nomadVar". */
  private record SecretPath(String store, String path) implements Value {}

  /** An open action, with the tags that its {@code else} and {@code end} become. */
  private record Scope(
      Value dot, @Nullable String elseTags, String endTags, String endTagsAfterElse) {
    Scope(Value dot, @Nullable String elseTags, String endTags) {
      this(dot, elseTags, endTags, endTags);
    }
  }

  private record Rule(Pattern pattern, Function<Matcher, @Nullable Value> evaluation) {
    Rule(String pattern, Function<Matcher, @Nullable Value> evaluation) {
      this(Pattern.compile(pattern.replace("Q", QUOTED)), evaluation);
    }
  }

  private final Block template;
  private final TaskVariables variables;
  private final List<ServiceAddress> services;
  private final Findings findings;
  private final StringBuilder output = new StringBuilder();
  private final StringBuilder literalText = new StringBuilder();
  private final Deque<Scope> scopes = new ArrayDeque<>();
  private final Map<String, Value> bindings = new HashMap<>();
  private int line;

  private final List<Rule> rules =
      List.of(
          new Rule("Q", match -> new Text(match.group(1))),
          new Rule("\\(([^()]*(?:\\([^()]*\\)[^()]*)*)\\)", match -> evaluate(match.group(1))),
          new Rule("(?:env|mustEnv) Q", match -> findVariable(match.group(1))),
          new Rule("(?:envOrDefault Q|or \\(env Q\\)) Q", this::findVariableOrDefault),
          new Rule("key Q", match -> getSecret("key", match.group(1))),
          new Rule("keyOrDefault Q Q", this::getSecretWithoutDefault),
          new Rule("(nomadVar|secret) Q", match -> new SecretPath(match.group(1), match.group(2))),
          new Rule(
              "(?:service|nomadService) Q(?: \"passing\")?",
              match -> new ServiceList(getService(match.group(1)))),
          new Rule(
              "index (.+) 0",
              match ->
                  evaluate(match.group(1)) instanceof ServiceList list
                      ? new Instance(list.service, /* sectionDepth= */ 0)
                      : null),
          new Rule("index (.+) Q", match -> getField(evaluate(match.group(1)), match.group(2))),
          new Rule("\\.", _ -> scopes.isEmpty() ? null : scopes.getFirst().dot),
          new Rule("\\$\\w+", match -> bindings.get(match.group())),
          new Rule(
              "(|\\.\\w.*|[$(].*)\\.(\\w+)",
              match ->
                  getField(
                      evaluate(match.group(1).isEmpty() ? "." : match.group(1)), match.group(2))));

  TemplateConverter(
      Block template, TaskVariables variables, List<ServiceAddress> services, Findings findings) {
    this.template = template;
    this.variables = variables;
    this.services = services;
    this.findings = findings;
  }

  /** Returns null, and reports why, if {@code text} has an action without an equivalent. */
  @Nullable String convertText(String text) {
    Matcher action =
        Pattern.compile(
                "(?s)%s(-\\s)?((?:\\s*`[^`]*`|\\s*\"[^\"\\\\]*\")?+.*?)(\\s-)?%s"
                    .formatted(
                        Pattern.quote(template.getText("left_delimiter", "{{")),
                        Pattern.quote(template.getText("right_delimiter", "}}"))))
            .matcher(text);
    int position = 0;
    boolean trimsStart = false;
    while (action.find()) {
      appendLiteral(text.substring(position, action.start()), trimsStart, action.group(1) != null);
      line = template.getLine("data") + (int) text.substring(0, action.end()).lines().count();
      line -= text.contains("\n") ? 0 : 1;
      if (!convertAction(collapseWhitespace(action.group(2).strip()))) {
        findings.addUnsupported(
            line, "the template action %s; the file has the template's source", action.group());
        return null;
      }
      // Only an action that prints a value can be the start of a path.
      literalText.append(
          action.group(2).matches("(?s)\\s*(range|with|if|else|end)\\b.*") ? " " : "}");
      position = action.end();
      trimsStart = action.group(3) != null;
    }
    appendLiteral(text.substring(position), trimsStart, /* trimsEnd= */ false);
    String result = output.toString();
    return hasTags() ? writeDelimiters(result) : result;
  }

  private static String collapseWhitespace(String action) {
    return QUOTED_OR_SPACE.matcher(action).replaceAll(match -> match.group(1) == null ? " " : "$1");
  }

  /** Returns the text outside the actions, with "}" in place of each value. */
  String getLiteralText() {
    return literalText.toString();
  }

  /** Uses the first pair of delimiters that no literal text can be mistaken for. */
  private static String writeDelimiters(String text) {
    for (String pair : List.of("{{}}", "<%%>", "[[]]")) {
      String open = pair.substring(0, 2);
      String close = pair.substring(2);
      if (!text.contains(open) && !text.contains(open.charAt(0) + OPEN)) {
        String header = open.equals("{{") ? "" : "{{=%s %s=}}".formatted(open, close);
        return header + text.replace(OPEN, open).replace(CLOSE, close);
      }
    }
    return "{{=%s %s=}}%s".formatted(OPEN, CLOSE, text);
  }

  /** Returns whether the converted text is a Mustache template, and no constant. */
  boolean hasTags() {
    return output.indexOf(OPEN) >= 0;
  }

  private void appendLiteral(String text, boolean trimsStart, boolean trimsEnd) {
    literalText.append(text);
    String trimmed = trimsStart ? text.stripLeading() : text;
    trimmed = trimsEnd ? trimmed.stripTrailing() : trimmed;
    // Mustache drops the line break after a section's tag that is alone on its line, and Go keeps
    // it.
    int lineStart = output.lastIndexOf("\n") + 1;
    boolean isTagAlone =
        output.substring(lineStart).matches("\\s*" + OPEN + "[#^/][^" + OPEN + "]*" + CLOSE);
    output.append(isTagAlone && trimmed.startsWith("\n") ? "\n" : "").append(trimmed);
  }

  private boolean convertAction(String action) {
    String keyword = action.replaceFirst("[ (].*", "");
    String argument = action.substring(keyword.length()).strip();
    Matcher binding = BINDING.matcher(action);
    if (action.startsWith("/*")) {
      return true;
    } else if (List.of("range", "with", "if").contains(keyword)) {
      return openScope(keyword, argument);
    } else if (action.equals("end") && !scopes.isEmpty()) {
      output.append(scopes.pop().endTags);
      return true;
    } else if (action.equals("else") && !scopes.isEmpty() && scopes.getFirst().elseTags != null) {
      Scope scope = scopes.pop();
      output.append(scope.elseTags);
      scopes.push(new Scope(scope.dot, null, scope.endTagsAfterElse));
      return true;
    }
    Value value = evaluate(binding.matches() ? binding.group(2) : action);
    if (binding.matches() && value != null) {
      bindings.put(binding.group(1), value);
      return true;
    } else if (value instanceof Text text) {
      output.append(text.mustache);
      return true;
    }
    return false;
  }

  private boolean openScope(String keyword, String argument) {
    Matcher binding = BINDING.matcher(argument);
    Value value = evaluate(binding.matches() ? binding.group(2) : argument);
    Value outerDot = scopes.isEmpty() ? new Text("") : scopes.getFirst().dot;
    Scope scope;
    if (keyword.equals("range") && value instanceof ServiceList list) {
      String section = "services." + list.service.jobName();
      output.append(formatTag("#" + section));
      String endTag = formatTag("/" + section);
      scope =
          new Scope(
              new Instance(list.service, countSections() + 1),
              endTag + formatTag("^" + section),
              endTag);
    } else if (value instanceof ServiceList list) {
      // The body of an if or a with appears once, unless the list is empty.
      String section = "services." + list.service.jobName();
      output.append(formatTag("#" + section)).append(formatTag("#-first"));
      String endTag = formatTag("/" + section);
      String closingTags = formatTag("/-first") + endTag;
      scope =
          new Scope(
              keyword.equals("with") ? list : outerDot,
              closingTags + formatTag("^" + section),
              closingTags,
              endTag);
    } else if (keyword.equals("if")
        && argument.matches("\\$\\w+|(ne|gt) \\$\\w+ 0")
        && value == null
        && outerDot instanceof Instance) {
      // The index of a range is the only unbound variable there.
      output.append(formatTag("^-first"));
      scope =
          new Scope(outerDot, formatTag("/-first") + formatTag("#-first"), formatTag("/-first"));
    } else if (keyword.equals("with")
        && value != null
        && !(value instanceof Text text && MAY_BE_EMPTY.matcher(text.mustache).matches())) {
      scope = new Scope(value, null, "");
    } else {
      return false;
    }
    if (binding.matches()) {
      bindings.put(binding.group(1), keyword.equals("if") && value != null ? value : scope.dot);
    }
    scopes.push(scope);
    return true;
  }

  /** Counts the open sections over a service, each of which hides the task of an outer one. */
  private long countSections() {
    return scopes.stream().filter(scope -> scope.endTags.contains("/services.")).count();
  }

  private @Nullable Value evaluate(String expression) {
    Matcher pipe = PIPE.matcher(expression);
    if (pipe.matches()) {
      String quote = pipe.group(2).equals("trimSpace") ? "" : "\"";
      findings.addNote(line, "%s is approximated: a value is inserted as it is", pipe.group(2));
      return evaluate(pipe.group(1)) instanceof Text text
          ? new Text(quote + text.mustache + quote)
          : null;
    }
    for (Rule rule : rules) {
      Matcher match = rule.pattern.matcher(expression.strip());
      if (match.matches()) {
        return rule.evaluation.apply(match);
      }
    }
    return null;
  }

  private @Nullable Value findVariable(String name) {
    String value = variables.findTemplateValue(name, variable -> formatTag("env." + variable));
    return value == null ? null : new Text(value);
  }

  private @Nullable Value findVariableOrDefault(Matcher match) {
    String name = match.group(1) != null ? match.group(1) : match.group(2);
    Value value = findVariable(name);
    if (value instanceof Text text && MAY_BE_EMPTY.matcher(text.mustache).matches()) {
      return null;
    } else if (value != null || name.matches("(NOMAD_|attr\\.|meta\\.|node\\.).*")) {
      return value;
    }
    findings.addNote(line, "%s is taken to be unset, so its default is inserted", name);
    return variables.getEnv().containsKey(name) ? null : new Text(match.group(3));
  }

  private @Nullable Value getField(@Nullable Value owner, String field) {
    if (owner instanceof SecretPath secret) {
      return field.equals("Data") || field.equals("data")
          ? secret
          : getSecret(secret.store, secret.path + "/" + field);
    } else if (owner instanceof Text text) {
      return field.equals("Value") ? text : null;
    } else if (!(owner instanceof Instance instance)
        || (instance.sectionDepth != 0 && instance.sectionDepth != countSections())) {
      return null;
    } else {
      String name =
          switch (field) {
            case "Address", "NodeAddress" -> "address";
            case "Port" -> "ports." + instance.service.portName();
            case "ID", "AllocID" -> "task_id";
            case "Node" -> "worker";
            case "Datacenter" -> "datacenter";
            default -> null;
          };
      if (name == null) {
        return field.equals("Name") ? new Text(instance.service.name()) : null;
      }
      String section = "services." + instance.service.jobName();
      return new Text(
          instance.sectionDepth != 0
              ? formatTag(name)
              : formatTag("#" + section)
                  + formatTag("#-first")
                  + formatTag(name)
                  + formatTag("/-first")
                  + formatTag("/" + section));
    }
  }

  private Text getSecretWithoutDefault(Matcher match) {
    findings.addNote(
        line,
        "a secret has no default, so store \"%s\" if %s has no value",
        match.group(2),
        match.group(1));
    return getSecret("key", match.group(1));
  }

  private Text getSecret(String store, String path) {
    String name = NomadGroup.toName(path.replaceFirst("^nomad/jobs/", "").replace('.', '-'));
    findings.addNote(line, "store the value of %s with `tiller secret put %s`", path, name);
    findings.checkUniqueName(line, "secret " + name, store + " " + path);
    return new Text(formatTag("secrets." + name));
  }

  /** {@code query} may have a tag before a dot, and a datacenter or status at its end. */
  private ServiceAddress getService(String query) {
    String taggedName = query.replaceFirst("[@|~?].*", "");
    String name = taggedName.replaceFirst(".*\\.", "");
    String tag = taggedName.replaceFirst("\\.?[^.]*$", "");
    List<ServiceAddress> named =
        services.stream().filter(service -> service.name().equals(name)).toList();
    List<ServiceAddress> matches =
        named.stream().filter(service -> tag.isEmpty() || service.tags().contains(tag)).toList();
    if (!name.equals(query)) {
      findings.addNote(line, "the filter in %s is omitted: all healthy tasks are listed", query);
    }
    if (named.isEmpty()) {
      findings.addNote(
          line,
          "the service %s is taken to be the port http of that job; import both files together to resolve it",
          name);
      return new ServiceAddress(name, List.of(), NomadGroup.toName(name), "http");
    }
    ServiceAddress first = (matches.isEmpty() ? named : matches).getFirst();
    long addressCount =
        matches.stream()
            .map(match -> List.of(match.jobName(), match.portName()))
            .distinct()
            .count();
    if (addressCount != 1) {
      findings.addUnsupported(
          line,
          "%s matches %d groups or ports, and the template lists only the port %s of %s",
          query,
          addressCount,
          first.portName(),
          first.jobName());
    }
    return first;
  }

  private static String formatTag(String content) {
    return OPEN + content + CLOSE;
  }
}
