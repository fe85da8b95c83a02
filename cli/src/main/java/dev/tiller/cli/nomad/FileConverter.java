package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** Converts one task's templates and artifacts. */
record FileConverter(
    NomadGroup group,
    Block task,
    TaskVariables variables,
    MountConverter mounts,
    Map<String, ServiceAddress> services,
    ObjectNode output,
    EnvConflicts envConflicts,
    Findings findings) {
  void convertFiles() {
    task.listBlocks("artifact").forEach(this::convertArtifact);
    task.listBlocks("template").forEach(this::convertTemplate);
    task.listBlocks("identity").forEach(this::convertIdentity);
    mounts.reportUnusedBindings();
  }

  private void convertIdentity(Block identity) {
    List<String> audiences = identity.listTexts("aud");
    String name = identity.getText("name", "default");
    if (!identity.isTrue("file") && !identity.isTrue("env")) {
      // The task does not get it.
      identity.markRead();
    } else if (audiences.size() != 1 || name.equals("default") || identity.isTrue("env")) {
      findings.skipBlock(
          identity,
          "this identity: a task gets a JWT in a file, for one audience, and none for an API");
    } else {
      String path = identity.getText("filepath", "secrets/nomad_%s.jwt".formatted(name));
      ObjectNode file =
          output.objectNode().put("path", mounts.locateFile(path, identity.getLine()));
      file.withObjectProperty("identity").put("audience", audiences.getFirst());
      addFile(file, identity.getLine());
      identity.markRead();
      findings.addNote(
          identity.getLine(),
          "the JWT has Tiller's issuer and claims, lasts an hour, and sends no signal");
    }
  }

  private void convertArtifact(Block artifact) {
    String source =
        variables.translateConstant(artifact.getText("source", ""), artifact.getLine("source"));
    String url = source.replaceFirst("[?&]checksum=[^&]*$", "");
    String checksum =
        artifact.getBlock("options").getText("checksum", source.substring(url.length()));
    String path = mounts.locateFile(artifact.getText("destination", "local/"), artifact.getLine());
    if (!url.matches("https?://.*")) {
      findings.skipBlock(
          artifact, "the artifact %s: Tiller downloads only over http and https", source);
    } else if (!checksum.matches("(.*[=:])?\\p{XDigit}{64}")) {
      findings.skipBlock(
          artifact, "the artifact %s needs options.checksum = \"sha256:...\"", source);
    } else {
      output
          .withArrayProperty("artifacts")
          .addObject()
          .put("url", url)
          .put("sha256", checksum.substring(checksum.length() - 64))
          .put("path", artifact.getText("mode", "any").equals("file") ? path : path + "/");
    }
  }

  private void convertTemplate(Block template) {
    String path = mounts.locateFile(template.getText("destination", ""), template.getLine());
    String data = template.getText("data", "");
    if (template.findText("source") != null) {
      findings.skipBlock(template, "a template with a source: write it as data = file(\"...\")");
      return;
    }
    boolean isEnv = template.isTrue("env");
    ObjectNode file = output.objectNode().put("path", path);
    var converter = new TemplateConverter(template, variables, services, findings);
    String text = converter.convertText(data);
    if (text == null) {
      file.put("content", data);
    } else {
      variables.noteScript(text, template.getLine("data"));
      file.put(converter.hasTags() ? "template" : "content", text);
    }
    convertChangeMode(template, file);
    if (template.getText("perms", "644").matches("\\d?[1357]\\d\\d")) {
      file.put("executable", true);
    }
    if (isEnv && text != null) {
      file.put("env", true);
      envConflicts.addFile(task, text, template.getLine());
    }
    addFile(file, template.getLine());
  }

  private void addFile(ObjectNode file, int line) {
    var samePath =
        output
            .path("files")
            .valueStream()
            .filter(other -> other.get("path").equals(file.get("path")))
            .findAny();
    if (samePath.isEmpty()) {
      output.withArrayProperty("files").add(file);
    } else if (!samePath.get().equals(file)) {
      findings.addUnsupported(
          line,
          "a second file at %s: a task's commands share their files",
          file.get("path").asString());
    }
  }

  private void convertChangeMode(Block template, ObjectNode file) {
    String mode = template.getText("change_mode", "restart");
    String signal = template.getText("change_signal", "SIGHUP");
    if (!file.has("template")) {
      template.listBlocks("change_script").forEach(Block::markRead);
    } else if (mode.equals("signal") && task.equals(group.getMainTask())) {
      file.put("on_change", signal);
    } else if (mode.equals("noop")) {
      file.put("on_change", "none");
    } else if (!mode.equals("restart")) {
      findings.addNote(template.getLine("change_mode"), "a change of this file restarts the job");
    }
  }
}
