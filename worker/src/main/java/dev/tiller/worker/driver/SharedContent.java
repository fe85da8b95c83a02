package dev.tiller.worker.driver;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;
import java.util.function.UnaryOperator;

/** Interns the templates and large texts of tasks, so that equal ones exist once in a process. */
public final class SharedContent {
  /** Anything smaller costs less than the other objects of its task. */
  public static final int MIN_SHARED_BYTES = 1024;

  private static final Interner<String> TEXTS = Interners.newWeakInterner();
  private static final Interner<ByteString> CHUNKS = Interners.newWeakInterner();
  private static final Interner<TaskTemplate> TEMPLATES = Interners.newWeakInterner();

  private SharedContent() {}

  public static TaskLaunch internLaunch(TaskLaunch launch) {
    return launch.getTemplate().getSerializedSize() < MIN_SHARED_BYTES
        ? launch
        : launch.toBuilder().setTemplate(internTemplate(launch.getTemplate())).build();
  }

  public static TaskTemplate internTemplate(TaskTemplate template) {
    return TEMPLATES.intern(mapTexts(template, SharedContent::internText));
  }

  public static List<InlineFile> internFiles(List<InlineFile> files) {
    return mapFiles(files, SharedContent::internText);
  }

  /** Applies {@code function} to each argument, variable value and file content. */
  public static TaskTemplate mapTexts(TaskTemplate template, UnaryOperator<String> function) {
    return template.toBuilder()
        .clearCommand()
        .addAllCommand(template.getCommandList().stream().map(function).toList())
        .clearEnv()
        .addAllEnv(mapVariables(template.getEnvList(), function))
        .clearFiles()
        .addAllFiles(mapFiles(template.getFilesList(), function))
        .build();
  }

  @SuppressWarnings({"ReferenceEquality", "ProtoStringFieldReferenceEquality"})
  private static List<InlineFile> mapFiles(List<InlineFile> files, UnaryOperator<String> function) {
    return files.stream()
        .map(file -> {
          String content = function.apply(file.getContent());
          // An unchanged message keeps its memoized size and hash.
          return content == file.getContent() ? file : file.toBuilder().setContent(content).build();
        })
        .toList();
  }

  private static List<Variable> mapVariables(
      List<Variable> variables, UnaryOperator<String> function) {
    return variables.stream()
        .map(entry -> entry.toBuilder().setValue(function.apply(entry.getValue())).build())
        .toList();
  }

  /** Each connection retains up to 16 MiB of chunks, and a simulated fleet has thousands. */
  public static ByteString internChunk(ByteString chunk) {
    return chunk.size() < MIN_SHARED_BYTES ? chunk : CHUNKS.intern(chunk);
  }

  public static String internText(String text) {
    return text.length() < MIN_SHARED_BYTES ? text : TEXTS.intern(text);
  }
}
