package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.LogManager;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;

/**
 * JRaft's node, with access to the private members that Tiller needs. This is the only class that
 * depends on them, and it fails to load if another JRaft version lacks one.
 */
final class RaftNode extends NodeImpl {
  private static final VarHandle TERM;
  private static final VarHandle CONFIGURATION;
  private static final VarHandle BALLOT_BOX;
  private static final VarHandle LOG_MANAGER;
  private static final VarHandle FSM_CALLER;
  private static final MethodHandle INCREASE_TERM;
  private static final MethodHandle HANDLE_ELECTION_TIMEOUT;
  private static final MethodHandle HANDLE_VOTE_TIMEOUT;

  static {
    try {
      Class<?> node = NodeImpl.class;
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(node, MethodHandles.lookup());
      MethodType noArguments = MethodType.methodType(void.class);
      TERM = lookup.findVarHandle(node, "currTerm", long.class);
      CONFIGURATION = lookup.findVarHandle(node, "conf", ConfigurationEntry.class);
      BALLOT_BOX = lookup.findVarHandle(node, "ballotBox", BallotBox.class);
      LOG_MANAGER = lookup.findVarHandle(node, "logManager", LogManager.class);
      FSM_CALLER = lookup.findVarHandle(node, "fsmCaller", FSMCaller.class);
      INCREASE_TERM =
          lookup.findVirtual(
              node, "increaseTermTo", noArguments.appendParameterTypes(long.class, Status.class));
      HANDLE_ELECTION_TIMEOUT = lookup.findVirtual(node, "handleElectionTimeout", noArguments);
      HANDLE_VOTE_TIMEOUT = lookup.findVirtual(node, "handleVoteTimeout", noArguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Tiller requires JRaft 1.4.1", e);
    }
  }

  /** A term, and whether this server leads it. */
  record Role(long term, boolean isLeader) {}

  RaftNode(String groupId, PeerId self) {
    super(groupId, self);
  }

  /** Takes no lock, and may return a term that is not durable yet. */
  long getTerm() {
    return (long) TERM.getVolatile(this);
  }

  /** Returns the latest configuration, which may be uncommitted. Takes no lock. */
  ConfigurationEntry getConfiguration() {
    return (ConfigurationEntry) CONFIGURATION.getVolatile(this);
  }

  LogManager getLogManager() {
    return (LogManager) LOG_MANAGER.get(this);
  }

  FSMCaller getFsmCaller() {
    return (FSMCaller) FSM_CALLER.get(this);
  }

  long getCommitIndex() {
    return ((BallotBox) BALLOT_BOX.get(this)).getLastCommittedIndex();
  }

  /** Returns how many committed entries the listener has yet to receive. */
  long getApplyBacklog() {
    return getCommitIndex() - getFsmCaller().getLastAppliedIndex();
  }

  /** Commits {@code index} on a follower, if its entry there has {@code term}. */
  void commitEntry(long term, long index) {
    if (getNodeState() == State.STATE_FOLLOWER
        && term > 0
        && getLogManager().getTerm(index) == term) {
      ((BallotBox) BALLOT_BOX.get(this)).setLastCommittedIndex(index);
    }
  }

  /** Includes a leader that is transferring its leadership. Takes no lock. */
  boolean holdsLeadership() {
    State state = getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  /** Enters {@code term} as a follower if it is later than the current one. Blocks on the disk. */
  Role advanceTerm(long term) {
    writeLock.lock();
    try {
      if (term > getTerm()) {
        invokeMethod(
            MethodHandles.insertArguments(
                INCREASE_TERM, 1, term, new Status(RaftError.EHIGHERTERMREQUEST, "term advanced")));
      }
      return new Role(getTerm(), holdsLeadership());
    } finally {
      writeLock.unlock();
    }
  }

  /** Starts a pre-vote, and abandons the current candidacy if there is one. Blocks on the disk. */
  void startElection() {
    try {
      invokeMethod(
          getNodeState() == State.STATE_CANDIDATE ? HANDLE_VOTE_TIMEOUT : HANDLE_ELECTION_TIMEOUT);
    } catch (IllegalStateException e) {
      // JRaft throws this if it is shut down while the pre-vote waits for the disk.
      if (getNodeState().isActive()) {
        throw e;
      }
    }
  }

  private void invokeMethod(MethodHandle method) {
    try {
      method.invoke(this);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("JRaft threw an undeclared exception", e);
    }
  }
}
