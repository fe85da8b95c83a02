package dev.tiller.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * A spec in its stored form: a large command, env and files are replaced by the ids of their
 * chunks. Two specs are equal exactly if their packed forms are.
 *
 * @param contents the chunks; empty if the spec is small, or was packed before
 */
public record PackedSpec(JobSpec spec, List<Content> contents) {
  /** Below this size, a chunk and its id would take more memory than they save. */
  private static final int MIN_PACKED_BYTES = 256;

  public static PackedSpec pack(JobSpec spec) {
    TaskTemplate task = spec.getTask();
    if (!task.getContentIds().isEmpty() || task.getSerializedSize() < MIN_PACKED_BYTES) {
      return new PackedSpec(spec, List.of());
    }
    TaskTemplate body =
        TaskTemplate.newBuilder()
            .addAllCommand(task.getCommandList())
            .addAllEnv(task.getEnvList())
            .addAllFiles(task.getFilesList())
            .build();
    if (body.getSerializedSize() < MIN_PACKED_BYTES) {
      return new PackedSpec(spec, List.of());
    }
    List<Content> contents = ContentChunker.splitBody(body);
    ByteBuffer ids = ByteBuffer.allocate(contents.size() * ContentId.BYTES);
    contents.forEach(content -> ids.putLong(content.getIdHigh()).putLong(content.getIdLow()));
    TaskTemplate.Builder packed =
        task.toBuilder()
            .clearCommand()
            .clearEnv()
            .clearFiles()
            .setContentIds(ByteString.copyFrom(ids.array()))
            .setContentBytes(body.getSerializedSize());
    return new PackedSpec(spec.toBuilder().setTask(packed).build(), contents);
  }

  /** Packs the spec that {@code command} submits, if any, which spares the leader that work. */
  public static Command packCommand(Command command) {
    PackedSpec packed = pack(command.getPutJob().getSpec());
    if (packed.contents.isEmpty()) {
      return command;
    }
    Command.Builder builder = command.toBuilder();
    builder.getPutJobBuilder().setSpec(packed.spec).addAllContents(packed.contents);
    return builder.build();
  }

  /** Returns {@code template} with its command, env and files. */
  public static TaskTemplate unpackTemplate(
      TaskTemplate template, Function<ContentId, ByteString> getData) {
    if (template.getContentIds().isEmpty()) {
      return template;
    }
    ByteBuffer body = ByteBuffer.allocate(template.getContentBytes());
    for (ContentId id : ContentId.listIds(template)) {
      getData.apply(id).copyTo(body);
    }
    try {
      return template.toBuilder()
          .clearContentIds()
          .clearContentBytes()
          .mergeFrom(body.array())
          .build();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "the contentBytes=%d of a template are undecodable".formatted(body.capacity()),
          exception);
    }
  }
}
