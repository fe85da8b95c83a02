package dev.tiller.server.log.driver;

import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.RaftStatus.RecoveryStatus;

/** Tells the operator what a recovering server waits for, and what would end the wait. */
final class RecoveryText {
  static final String NO_STATE =
      "no survivor holds a usable snapshot or log; put a copy of the snapshot back and run"
          + " `tiller cluster recover` again, or run `tiller cluster restore` with a backup";

  private RecoveryText() {}

  /** {@code isOverdue} adds advice, which can lose data if it is followed without need. */
  static String describeRecovery(RecoveryStatus status, String damage, boolean isOverdue) {
    String cause =
        switch (status.diskStatus()) {
          case DAMAGED -> damage;
          case FOUNDING -> "its bootstrap token is for a cluster that already exists";
          case INTACT, UNVERIFIED -> "the machine restarted";
        };
    return switch (status.stage()) {
      case FOUNDERS ->
          "the cluster is founded once every server has started; servers %s have not answered"
              .formatted(status.silentIds());
      case SURVIVORS ->
          "after `tiller cluster recover`, servers %s must start, each recovered with the same list"
              .formatted(status.silentIds());
      case STATE -> NO_STATE;
      case COMMON_HISTORY ->
          ("servers %s hold different histories, because an earlier `tiller cluster recover` left"
                  + " some of them out; stop those whose history you give up, move their data"
                  + " directories aside, and run the command on them again")
              .formatted(status.silentIds());
      case MEMBERSHIP -> cause + ", and no cluster has contacted this server as its member";
      case ANSWERS ->
          "%s, so this server needs %d more of the undamaged voters to answer (%s)%s"
              .formatted(
                  cause,
                  status.missingCount(),
                  status.silentIds().isEmpty()
                      ? "another server has a new directory"
                      : "servers %s have not".formatted(status.silentIds()),
                  isOverdue ? formatAdvice(status) : "");
      case OPERATOR ->
          cause
              + ", and this server has no peer; restore a backup, or run"
              + " `tiller cluster recover --survivors` to continue with what its disk holds";
      case LOG ->
          "%s, so this server waits for a leader to send it the log%s"
              .formatted(cause, isOverdue ? formatAdvice(status) : "");
    };
  }

  static String describeLaterEpoch(int memberId) {
    return ("server %d has continued without this server after `tiller cluster recover"
            + " --survivors`, so this server elects no leader; stop it, and add it to that cluster"
            + " with a new directory. Only if that recovery was a mistake, stop server %d and restart"
            + " this one, or run `tiller cluster recover --keep-epoch` here")
        .formatted(memberId, memberId);
  }

  static String describeRestoredMemory(int witnessId) {
    return "the machine was restored from a snapshot with its memory (server %d has seen a later state)"
        .formatted(witnessId);
  }

  static String describeForeignData(long storedIncarnation, long incarnation) {
    return ("the data directory belongs to incarnation %016x, but this server's TLS directory has"
            + " %016x, so the data is from before a `tiller cluster restore` or `init-server`;"
            + " move it aside, and start this server again to copy the data from its peers. Only"
            + " if it is the last copy of this cluster's data, run `tiller cluster recover"
            + " --survivors` instead")
        .formatted(storedIncarnation, incarnation);
  }

  static String describeFork(String reason) {
    return reason + "; move its data directory aside, and start it again to rejoin the cluster";
  }

  private static String formatAdvice(RecoveryStatus status) {
    return status.diskStatus() == DiskStatus.UNVERIFIED
        ? "; start any server that is down or, if this disk was not restored from a copy, stop this"
            + " server and run `tiller cluster recover --trust-disk`"
        : "; start any server that is down or, only if they are lost for good, run"
            + " `tiller cluster recover --survivors`";
  }
}
