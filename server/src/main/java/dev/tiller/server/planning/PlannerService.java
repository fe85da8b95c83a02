package dev.tiller.server.planning;

import com.google.common.collect.Lists;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Plan;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Plans;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the leader's evaluations from this server's latest state. An evaluation that exceeds the
 * {@link Effort} of one thread moves to the next, so a slow search delays only other slow ones.
 * Flows share each thread by weight, and pay for the time that their searches take.
 */
public final class PlannerService {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerService.class);

  private static final int MAX_BATCH_SIZE = 32;
  private static final long MAX_BATCH_NANOS = 500_000;

  /** What an evaluation costs apart from its search. */
  private static final long MESSAGE_NANOS = 2_000;

  /** An idle planner retains a state for at most this long after it was replaced. */
  static final long RELEASE_INTERVAL_NANOS = 1_000_000_000;

  private record Request(int leaderId, long term, Evaluation evaluation, long queuedNanos) {}

  /** At most one evaluation with each key is outstanding, so a newer one replaces it. */
  private record Key(String jobName, Evaluation.Kind kind, int requestIndex) {
    static Key of(Evaluation evaluation) {
      return new Key(evaluation.getJobName(), evaluation.getKind(), evaluation.getRequestIndex());
    }
  }

  /** One planner. Confined to one thread. */
  private final class Level {
    private final Effort effort;
    private final RandomGenerator random = context.random().split();
    private Planner planner;

    Level(Effort effort) {
      this.effort = effort;
      this.planner = new Planner(random, effort);
    }

    void releaseOldStates() {
      try {
        planner.releaseOldStates(stateSupplier.get(), context.readNanos());
      } catch (RuntimeException exception) {
        LOG.error("cannot read the workers for effort={}", effort, exception);
        planner = new Planner(random, effort);
      }
    }

    /** Returns null if the evaluation needs more effort. */
    @Nullable Plan createPlan(Evaluation evaluation) {
      long startNanos = context.readNanos();
      Plan plan;
      try {
        plan = planner.createPlan(stateSupplier.get(), evaluation, startNanos);
      } catch (RuntimeException exception) {
        LOG.error("cannot plan job={}", evaluation.getJobName(), exception);
        planner = new Planner(random, effort);
        plan =
            Plan.newBuilder()
                .setEvaluationId(evaluation.getId())
                .setError(EntryApplier.describeFailure(exception))
                .build();
      }
      if (plan != null) {
        context.counters().plans.increment();
        context.environment().recordLatency(Stage.PLAN, context.readNanos() - startNanos);
      }
      return plan;
    }
  }

  /** The evaluations that wait for one level. Confined to that level's thread. */
  private final class SearchQueue {
    private final Effort effort;
    private final Level level;
    private final Executor executor;
    private final @Nullable SearchQueue nextQueue;
    private final CoalescedTask searchTask;
    private final CoalescedTask releaseTask;
    private final FairQueue<Request> requests;
    private final Map<Key, FairQueue.Entry<Request>> entriesByKey = new HashMap<>();
    private long term;
    private int leaderId;

    SearchQueue(Effort effort, Component component, @Nullable SearchQueue nextQueue) {
      this.effort = effort;
      this.level = new Level(effort);
      this.executor = context.environment().getExecutor(component);
      this.nextQueue = nextQueue;
      this.searchTask = new CoalescedTask(executor, this::runSearches);
      this.releaseTask = new CoalescedTask(executor, level::releaseOldStates);
      this.requests =
          new FairQueue<>(
              namespace -> stateSupplier.get().getNamespaces().getWeight(namespace),
              getMaxDebtNanos(effort));
    }

    /** Thread-safe. */
    void addRequests(List<Request> added) {
      executor.execute(() -> {
        added.forEach(this::enqueueRequest);
        searchTask.scheduleRun();
      });
    }

    /** Within a flow, background evaluations take turns with the others. */
    private void enqueueRequest(Request request) {
      // A former leader's request can arrive late, and must not discard those of its successor.
      if (request.term() < term && !requests.isEmpty()) {
        return;
      }
      if (request.term() != term) {
        term = request.term();
        leaderId = request.leaderId();
        entriesByKey.values().forEach(requests::removeEntry);
        entriesByKey.clear();
      }
      Evaluation evaluation = request.evaluation();
      var flow =
          new Flow(Namespaces.getNamespace(evaluation.getJobName()), evaluation.getTokenName());
      FairQueue.Entry<Request> replaced =
          entriesByKey.put(
              Key.of(evaluation), requests.addItem(flow, evaluation.getBackground(), request));
      if (replaced != null) {
        requests.removeEntry(replaced);
      }
    }

    /** Quick searches, and short ones in the background, share one message. */
    private void runSearches() {
      long startNanos = context.readNanos();
      Plans.Builder plans = Plans.newBuilder().setTerm(term);
      List<Request> deferred = new ArrayList<>();
      for (var entry = requests.pollEntry(); entry != null; entry = requests.pollEntry()) {
        Evaluation evaluation = entry.getItem().evaluation();
        entriesByKey.remove(Key.of(evaluation));
        Plan plan = searchWorkers(entry.getFlow(), entry.getItem());
        if (plan == null) {
          deferred.add(new Request(leaderId, term, evaluation, context.readNanos()));
        }
        if (plan != null) {
          plans.addPlans(plan);
        } else if (effort == Effort.QUICK) {
          plans.addPlans(Plan.newBuilder().setEvaluationId(evaluation.getId()).setDeferred(true));
        }
        if (plans.getPlansCount() == MAX_BATCH_SIZE
            || context.readNanos() - startNanos > MAX_BATCH_NANOS
            || (plan != null && effort != Effort.QUICK && !evaluation.getBackground())) {
          break;
        }
      }
      if (plans.getPlansCount() > 0) {
        sendPlans(leaderId, plans);
      }
      if (nextQueue != null && !deferred.isEmpty()) {
        nextQueue.addRequests(deferred);
      }
      if (!requests.isEmpty()) {
        searchTask.scheduleRun();
      }
    }

    /** Returns null if the evaluation is for the next level. */
    private @Nullable Plan searchWorkers(Flow flow, Request request) {
      Evaluation evaluation = request.evaluation();
      boolean isQuick = effort == Effort.QUICK;
      if (isQuick) {
        Hop.PLANNING.recordJob(evaluation.getJobName());
      }
      long startNanos = context.readNanos();
      Plan plan = isQuick && evaluation.getBackground() ? null : level.createPlan(evaluation);
      long usedNanos = context.readNanos() - startNanos + MESSAGE_NANOS;
      requests.chargeFlow(flow, usedNanos);
      ShareMeters.Meter meter = context.counters().shares.getMeter(Resource.PLANNERS, flow);
      meter.usedNanos.add(usedNanos);
      meter.waitedNanos.add(startNanos - request.queuedNanos());
      meter.servedCount.add(plan == null ? 0 : 1);
      if (isQuick) {
        Hop.PLANNED.recordJob(evaluation.getJobName());
      }
      return plan;
    }
  }

  private final NodeContext context;
  private final Supplier<ClusterState> stateSupplier;
  private final SearchQueue quickQueue;
  private long releasedNanos;

  public PlannerService(NodeContext context, Supplier<ClusterState> stateSupplier) {
    this.context = context;
    this.stateSupplier = stateSupplier;
    this.releasedNanos = context.readNanos();
    var unlimitedQueue = new SearchQueue(Effort.UNLIMITED, Component.LONG_SEARCH, null);
    var thoroughQueue = new SearchQueue(Effort.THOROUGH, Component.SEARCH, unlimitedQueue);
    this.quickQueue = new SearchQueue(Effort.QUICK, Component.PLANNER, thoroughQueue);
  }

  /** A few of the level's longest searches. */
  private static long getMaxDebtNanos(Effort effort) {
    return switch (effort) {
      case QUICK -> 1_000_000;
      case THOROUGH -> 10_000_000;
      case UNLIMITED -> 1_000_000_000;
    };
  }

  /** Thread-safe. */
  public void planEvaluations(int leaderId, Evaluations evaluations) {
    long nowNanos = context.readNanos();
    quickQueue.addRequests(
        Lists.transform(
            evaluations.getEvaluationsList(),
            evaluation -> new Request(leaderId, evaluations.getTerm(), evaluation, nowNanos)));
  }

  private void sendPlans(int leaderId, Plans.Builder plans) {
    context.sendMessage(leaderId, PeerMessage.newBuilder().setPlans(plans));
  }

  /** Keeps idle planners from retaining old states. Call it on the replica's thread. */
  public void handleTimers() {
    if (context.readNanos() - releasedNanos >= RELEASE_INTERVAL_NANOS) {
      releasedNanos = context.readNanos();
      for (SearchQueue queue = quickQueue; queue != null; queue = queue.nextQueue) {
        queue.releaseTask.scheduleRun();
      }
    }
  }
}
