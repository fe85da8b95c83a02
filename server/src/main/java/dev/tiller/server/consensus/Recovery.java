package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tiller.server.consensus.RaftNetwork.Exchange;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.model.Metadata;
import dev.tiller.server.consensus.model.RaftFrame;
import dev.tiller.server.consensus.model.RecoveryAnswer;
import dev.tiller.server.consensus.model.RecoveryQuery;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Establishes from the other servers an upper bound on what this server may have acknowledged and
 * lost. Until then it neither votes nor acknowledges. RecoveryModel in the tests checks the rules.
 */
final class Recovery implements RaftNetwork.RequestHandler {
  private static final Logger logger = LoggerFactory.getLogger(Recovery.class);

  private static final long QUERY_TIMEOUT_MILLIS = 3_000;

  /** How long a round that has enough answers waits for one more. */
  private static final long STRAGGLER_TIMEOUT_MILLIS = 300;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(30);
  private static final int MAX_CONCURRENT_ANSWERS = 16;

  /** Advancing the term deposes the leader, so one that others follow gets time to answer. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  /** The advice can lose data, so an ordinary recovery never shows it. */
  private static final Duration ADVICE_DELAY = Duration.ofSeconds(5);

  private static final String OPERATOR_ADVICE =
      "; start the missing servers or, only if they are lost for good, run `tiller cluster recover`";

  private record Reply(int serverId, @Nullable ByteString body) {}

  private final PeerId self;
  private final RaftNetwork network;
  private final DataDirectory storage;
  private final Executor blockingExecutor;
  private final Consumer<String> detailSink;
  private final Membership configuredMembership;
  private final Semaphore answerPermits = new Semaphore(MAX_CONCURRENT_ANSWERS);
  private final long startNanos = System.nanoTime();
  private Membership learnedMembership = Membership.getDefaultInstance();

  Recovery(
      RaftLogOptions options,
      RaftNetwork network,
      DataDirectory storage,
      Executor blockingExecutor,
      Consumer<String> detailSink) {
    this.self = RaftMembers.toPeerId(options.self());
    this.network = network;
    this.storage = storage;
    this.blockingExecutor = blockingExecutor;
    this.detailSink = detailSink;
    this.configuredMembership = RaftMembers.toMembership(options.initialMembers());
  }

  static RecoveryAnswer.Builder createAnswer(DataDirectory storage, long term) {
    LogPosition position =
        Positions.selectNewer(storage.getLastPosition(), storage.getMetadata().get().getFloor());
    // The log's term is the later one if the metadata file was lost.
    return RecoveryAnswer.newBuilder()
        .setTerm(Math.max(term, position.getTerm()))
        .setPosition(position)
        .setMembership(storage.getMembership());
  }

  /** Blocks until the data directory is intact. */
  void run() throws IOException, InterruptedException {
    network.setHandler(this);
    try {
      RecoveryRound round = awaitConclusiveRound();
      storage.completeRecovery(
          round.getHighestTerm(),
          self.toString(),
          round.getNewestPosition(),
          round.getMembership());
      logger.info(
          "recovered: term={} floorIndex={}",
          round.getHighestTerm(),
          round.getNewestPosition().getIndex());
    } finally {
      network.setHandler(RaftNetwork.OUT_OF_SERVICE);
      // An answer in progress may write the term, which belongs to JRaft from here on.
      answerPermits.acquireUninterruptibly(MAX_CONCURRENT_ANSWERS);
    }
  }

  /** Blocks until another server leads, which shows that the cluster works without this one. */
  void awaitLeader() throws IOException, InterruptedException {
    while (!queryServers(0).includesLeader()) {
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** An unverified server answers, or a cluster could not restart after a power loss. */
  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    if (exchange.request().getType() != RaftFrame.Type.RECOVERY_QUERY
        || storage.getStatus() == DataDirectory.Status.DAMAGED) {
      exchange.refuseRequest("recovering");
      return;
    }
    RecoveryQuery query = RecoveryQuery.parseFrom(exchange.request().getBody());
    if (!answerPermits.tryAcquire()) {
      exchange.refuseRequest("busy");
      return;
    }
    blockingExecutor.execute(() -> {
      try {
        storage.getMetadata().advanceTerm(query.getRequiredTerm());
        long term = storage.getMetadata().get().getTerm();
        exchange.sendResponse(createAnswer(storage, term).build().toByteString(), 0, 0);
      } catch (IOException e) {
        exchange.refuseRequest(e.toString());
      } finally {
        answerPermits.release();
      }
    });
  }

  private RecoveryRound awaitConclusiveRound() throws IOException, InterruptedException {
    long leaderDeadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    while (true) {
      RecoveryRound round = queryServers(0);
      if (!isSufficient(round)) {
        detailSink.accept(describeWait(round));
        leaderDeadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
      } else if (round.includesLeader()) {
        return round;
      } else if (!round.mentionsLeader() || System.nanoTime() - leaderDeadlineNanos > 0) {
        // A leader that did not answer may still count this server's acknowledgements. It cannot
        // complete a quorum once the servers that answer have left its term.
        RecoveryRound advanced = queryServers(round.getHighestTerm() + 1);
        if (isSufficient(advanced)) {
          return advanced;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** A sole voter needs no answer, unless it is known to have lost something. */
  private boolean isSufficient(RecoveryRound round) {
    return round.isSufficient()
        && (round.hasAnswers() || storage.getStatus() != DataDirectory.Status.DAMAGED);
  }

  /** Waits for every voter that is responsive, unless the leader has answered. */
  private RecoveryRound queryServers(long requiredTerm) throws IOException, InterruptedException {
    Metadata metadata = storage.getMetadata().get();
    RecoveryAnswer.Builder own = createAnswer(storage, metadata.getTerm());
    if (own.getMembership().getVotersCount() == 0) {
      own.setMembership(configuredMembership);
    }
    var round =
        new RecoveryRound(
            RaftMembers.getServerId(self), own.build(), metadata.getIsMembershipForced());
    Set<PeerId> peers = new LinkedHashSet<>();
    for (Membership known :
        new Membership[] {own.getMembership(), learnedMembership, configuredMembership}) {
      Iterables.concat(known.getVotersList(), known.getOldVotersList())
          .forEach(voter -> peers.add(PeerId.parsePeer(voter)));
    }
    peers.removeIf(peer -> RaftMembers.getServerId(peer) == RaftMembers.getServerId(self));

    RecoveryQuery query = RecoveryQuery.newBuilder().setRequiredTerm(requiredTerm).build();
    BlockingQueue<Reply> replies = new ArrayBlockingQueue<>(peers.size() + 1);
    for (PeerId peer : peers) {
      var _ =
          network
              .sendRequest(
                  peer.getEndpoint(), RaftFrame.Type.RECOVERY_QUERY, query, QUERY_TIMEOUT_MILLIS)
              .whenComplete(
                  (body, _) -> replies.add(new Reply(RaftMembers.getServerId(peer), body)));
    }
    for (int count = 0;
        count < peers.size() && !(round.isSufficient() && round.includesLeader());
        count++) {
      Reply reply = replies.poll(STRAGGLER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      if (reply == null) {
        if (isSufficient(round)) {
          break;
        }
        detailSink.accept(describeWait(round));
        reply = replies.take();
      }
      if (reply.body() != null) {
        round.addAnswer(reply.serverId(), RecoveryAnswer.parseFrom(reply.body()));
      }
    }
    learnedMembership = round.getMembership();
    return round;
  }

  private String describeWait(RecoveryRound round) {
    Metadata metadata = storage.getMetadata().get();
    if (metadata.getIsMembershipForced()) {
      return "after `tiller cluster recover`, this server %s, each recovered with the same list"
          .formatted(round.describeMissingAnswers());
    }
    String reason = metadata.getDamage().isEmpty() ? "the machine restarted" : metadata.getDamage();
    String need = round.isSufficient() ? "has no peer" : round.describeMissingAnswers();
    boolean isOverdue = System.nanoTime() - startNanos > ADVICE_DELAY.toNanos();
    return "%s, so this server must recover, and %s%s"
        .formatted(reason, need, isOverdue ? OPERATOR_ADVICE : "");
  }
}
