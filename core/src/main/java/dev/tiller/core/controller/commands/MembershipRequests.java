package dev.tiller.core.controller.commands;

import com.google.common.collect.Lists;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.model.RequestPosition;
import dev.tiller.core.state.AuditLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repeated change of the membership or leadership from applying twice. Such a change cannot
 * be committed together with its idempotency record, so its request is recorded first, and every
 * attempt is checked against what has happened since.
 */
public final class MembershipRequests {
  public static final CommandResult SUPERSEDED =
      Results.createError(
          CommandResult.Code.PRECONDITION_FAILED,
          "the opposite change of this server was requested after the first attempt with this Idempotency-Key; read the cluster's status, and use a new key");

  private static final CommandResult LEADER_CHANGED =
      Results.createError(
          CommandResult.Code.PRECONDITION_FAILED,
          "the leadership has changed since the first attempt with this Idempotency-Key; read the cluster's status, and use a new key");

  private static final String ADD_ACTION = "add_server";
  private static final String REMOVE_ACTION = "remove_server";

  private MembershipRequests() {}

  public static CommandResult createAuditResult(ProposedState proposed, RecordAudit command) {
    if (!command.getReturnsPosition()) {
      return Results.APPLIED;
    }
    return Results.APPLIED.toBuilder()
        .setPosition(
            RequestPosition.newBuilder()
                .setTerm(proposed.getTerm())
                .setLeaderId(proposed.getServerId())
                .setAuditNumber(getNextNumber(proposed.getState().getAuditLog()))
                .addAllMemberIds(
                    Lists.transform(
                        proposed.getState().getClusterInfo().getMembersList(), Member::getId)))
        .build();
  }

  /** Returns the result of {@code command} if the leader must not execute it, or null. */
  public static @Nullable CommandResult findResult(ProposedState proposed, Command command) {
    if (!command.hasPosition()) {
      return null;
    } else if (!command.hasTransferLeader()) {
      return isSuperseded(proposed.getState().getAuditLog(), command) ? SUPERSEDED : null;
    }
    RequestPosition position = command.getPosition();
    int targetId = command.getTransferLeader().getServerId();
    if (targetId == 0 && proposed.getServerId() != position.getLeaderId()) {
      return Results.APPLIED;
    }
    // An earlier attempt can have succeeded only if a term lies between the request's and this one.
    return targetId == proposed.getServerId() || proposed.getTerm() <= position.getTerm() + 1
        ? null
        : LEADER_CHANGED;
  }

  /**
   * Returns the result of a {@code command} that the membership already satisfies. If that was not
   * so when an earlier leader recorded the request, an earlier attempt has made the change.
   */
  public static CommandResult getSatisfiedResult(ProposedState proposed, Command command) {
    RequestPosition position = command.getPosition();
    if (!command.hasPosition()
        || command.hasTransferLeader()
        || position.getTerm() == proposed.getTerm()) {
      return Results.UNCHANGED;
    }
    boolean wasMember = position.getMemberIdsList().contains(getServerId(command));
    return wasMember == command.hasRemoveServer() ? Results.APPLIED : Results.UNCHANGED;
  }

  /**
   * Returns {@code command} with the records of {@code log} marked as checked, so that the leader
   * reads only later ones. Returns null if one of them supersedes it.
   */
  public static @Nullable Command checkAuditLog(AuditLog log, Command command) {
    if (isSuperseded(log, command)) {
      return null;
    }
    return command.hasPosition()
        ? command.toBuilder()
            .setPosition(command.getPosition().toBuilder().setAuditNumber(getNextNumber(log)))
            .build()
        : command;
  }

  /**
   * Returns whether the opposite of an addition or removal was requested after it. Below feature
   * level 3 a command has no position, and the latest request for its server decides.
   */
  private static boolean isSuperseded(AuditLog log, Command command) {
    if (command.hasTransferLeader()) {
      return false;
    }
    boolean isAddition = command.hasAddServer();
    String subject = Integer.toString(getServerId(command));
    for (long chunkIndex = log.chunks().size(); chunkIndex >= 0; chunkIndex--) {
      boolean isOpen = chunkIndex == log.chunks().size();
      List<AuditRecord> records =
          isOpen
              ? log.openRecords().stream().toList()
              : AuditLog.decompressChunk(log.chunks().nth(chunkIndex)).getRecordsList();
      long number =
          (isOpen ? log.getFirstOpenNumber() : log.chunks().nth(chunkIndex).getFirstNumber())
              + records.size();
      for (AuditRecord record : records.reversed()) {
        if (--number < command.getPosition().getAuditNumber()) {
          return false;
        }
        String action = record.getSubject().equals(subject) ? record.getAction() : "";
        if (action.equals(isAddition ? REMOVE_ACTION : ADD_ACTION)) {
          return true;
        } else if (action.equals(isAddition ? ADD_ACTION : REMOVE_ACTION)
            && !command.hasPosition()) {
          return false;
        }
      }
    }
    return false;
  }

  private static int getServerId(Command command) {
    return command.hasAddServer()
        ? command.getAddServer().getMember().getId()
        : command.getRemoveServer().getServerId();
  }

  private static long getNextNumber(AuditLog log) {
    return log.getFirstOpenNumber() + log.openRecords().size();
  }
}
