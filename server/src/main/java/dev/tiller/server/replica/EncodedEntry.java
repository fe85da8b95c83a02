package dev.tiller.server.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import java.io.IOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An applied entry as the log holds it, with searches that do not parse all of it. */
public final class EncodedEntry {
  private interface MessageReader {
    void readMessage() throws IOException;
  }

  private static final int[] SLOT_WORKER_ID_PATH = {
    Entry.TRANSACTIONS_FIELD_NUMBER,
    Transaction.JOB_WRITES_FIELD_NUMBER,
    JobWrite.PUT_SLOTS_FIELD_NUMBER,
    Slot.TASK_FIELD_NUMBER,
    Task.WORKER_ID_FIELD_NUMBER
  };
  private static final int[] ENDED_WORKER_ID_PATH = {
    Entry.TRANSACTIONS_FIELD_NUMBER,
    Transaction.JOB_WRITES_FIELD_NUMBER,
    JobWrite.ENDED_TASKS_FIELD_NUMBER,
    EndedTask.END_FIELD_NUMBER,
    TaskEnd.WORKER_ID_FIELD_NUMBER
  };

  private final long sequence;
  private final byte[] bytes;

  EncodedEntry(long sequence, byte[] bytes) {
    this.sequence = sequence;
    this.bytes = bytes;
  }

  public long getSequence() {
    return sequence;
  }

  int getByteCount() {
    return bytes.length;
  }

  public Entry parseEntry() {
    try {
      return Entry.parseFrom(bytes);
    } catch (IOException failure) {
      throw createUndecodable(failure);
    }
  }

  /** Returns false only if no string field of the entry contains {@code text}. */
  public boolean mayContainText(String text) {
    return Bytes.indexOf(bytes, text.getBytes(UTF_8)) >= 0;
  }

  /** Returns whether a slot's task or an ended task is on the worker with {@code workerId}. */
  public boolean containsTaskOn(int workerId) {
    return containsValue(workerId, SLOT_WORKER_ID_PATH)
        || containsValue(workerId, ENDED_WORKER_ID_PATH);
  }

  /** Visits each task that ended, with its job's name. A null {@code jobName} matches all jobs. */
  public void forEachEndedTask(@Nullable String jobName, BiConsumer<String, EndedTask> action) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      forEachMessage(
          input,
          Entry.TRANSACTIONS_FIELD_NUMBER,
          () ->
              forEachMessage(
                  input,
                  Transaction.JOB_WRITES_FIELD_NUMBER,
                  () -> readJobWrite(input, jobName, action)));
    } catch (IOException failure) {
      throw createUndecodable(failure);
    }
  }

  private boolean containsValue(int value, int[] fieldPath) {
    try {
      return findValue(CodedInputStream.newInstance(bytes), value, fieldPath, 0);
    } catch (IOException failure) {
      throw createUndecodable(failure);
    }
  }

  /**
   * {@code fieldPath} has the numbers of nested message fields, and then that of an int32 field.
   */
  private static boolean findValue(CodedInputStream input, int value, int[] fieldPath, int depth)
      throws IOException {
    boolean innermost = depth == fieldPath.length - 1;
    int fieldValue = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) != fieldPath[depth]) {
        input.skipField(tag);
      } else if (innermost) {
        fieldValue = input.readInt32();
        input.skipRawBytes(input.getBytesUntilLimit());
      } else {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        if (findValue(input, value, fieldPath, depth + 1)) {
          return true;
        }
        input.popLimit(outerLimit);
      }
    }
    return innermost && fieldValue == value;
  }

  /** Relies on Protobuf's Java encoder, which writes fields in the order of their numbers. */
  private static void readJobWrite(
      CodedInputStream input, @Nullable String jobName, BiConsumer<String, EndedTask> action)
      throws IOException {
    String name = "";
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      if (fieldNumber == JobWrite.NAME_FIELD_NUMBER) {
        name = input.readString();
      } else if (fieldNumber == JobWrite.ENDED_TASKS_FIELD_NUMBER
          && (jobName == null || jobName.equals(name))) {
        action.accept(
            name, input.readMessage(EndedTask.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      } else {
        input.skipField(tag);
      }
    }
  }

  private static void forEachMessage(CodedInputStream input, int fieldNumber, MessageReader reader)
      throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        reader.readMessage();
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
  }

  private IllegalStateException createUndecodable(IOException cause) {
    return new IllegalStateException(
        "sequence=%d applied, but is undecodable".formatted(sequence), cause);
  }
}
