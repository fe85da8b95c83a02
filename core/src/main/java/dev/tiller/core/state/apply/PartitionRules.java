package dev.tiller.core.state.apply;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.CodedOutputStream.computeMessageSize;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.MessageLite;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import java.util.List;

/**
 * Decides which transactions partitions may apply concurrently. Those consist of job writes, and of
 * <i>shared records</i> that no job write reads: idempotency records, the audit log, incidents and
 * renewals.
 */
final class PartitionRules {
  private PartitionRules() {}

  /** It counts the bytes of the permitted fields, so a field that is added later is serial. */
  static boolean isPartitionable(Transaction transaction) {
    for (int index = 0; index < transaction.getJobWritesCount(); index++) {
      if (!isJobLocal(transaction.getJobWrites(index))) {
        return false;
      }
    }
    return transaction.getSerializedSize()
        == sumSizes(Transaction.JOB_WRITES_FIELD_NUMBER, transaction.getJobWritesList())
            + computeSharedRecordsSize(transaction);
  }

  static boolean hasSharedRecords(Transaction transaction) {
    return computeSharedRecordsSize(transaction) > 0;
  }

  private static boolean isJobLocal(JobWrite write) {
    for (int index = 0; index < write.getEndedTasksCount(); index++) {
      // The check of a lost task reads its worker's last renewal.
      if (write.getEndedTasks(index).getEnd().getReason() == StopReason.LOST) {
        return false;
      }
    }
    // The read digest of a child's new version includes its template, which is another job.
    return write.getPutVersionsCount() == 0 || JobSpecs.findTemplateName(write.getName()) == null;
  }

  private static int computeSharedRecordsSize(Transaction transaction) {
    int size =
        sumSizes(
                Transaction.IDEMPOTENCY_RECORDS_FIELD_NUMBER,
                transaction.getIdempotencyRecordsList())
            + sumSizes(Transaction.INCIDENTS_FIELD_NUMBER, transaction.getIncidentsList())
            + computeRenewalsSize(transaction);
    if (transaction.hasAudit()) {
      size += computeMessageSize(Transaction.AUDIT_FIELD_NUMBER, transaction.getAudit());
    }
    if (transaction.getRotateIdempotencyRecords()) {
      size += computeBoolSize(Transaction.ROTATE_IDEMPOTENCY_RECORDS_FIELD_NUMBER, true);
    }
    return size;
  }

  private static int computeRenewalsSize(Transaction transaction) {
    int size = 0;
    for (int index = 0; index < transaction.getRenewedWorkerIdsCount(); index++) {
      size += computeInt32SizeNoTag(transaction.getRenewedWorkerIds(index));
    }
    if (size > 0) {
      size +=
          computeTagSize(Transaction.RENEWED_WORKER_IDS_FIELD_NUMBER)
              + computeUInt32SizeNoTag(size);
    }
    long sequence = transaction.getRenewalSequence();
    return sequence == 0
        ? size
        : size + computeInt64Size(Transaction.RENEWAL_SEQUENCE_FIELD_NUMBER, sequence);
  }

  private static int sumSizes(int fieldNumber, List<? extends MessageLite> messages) {
    int size = 0;
    for (int index = 0; index < messages.size(); index++) {
      size += computeMessageSize(fieldNumber, messages.get(index));
    }
    return size;
  }
}
