package dev.tiller.server.replica;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.scheduler.Effort;
import dev.tiller.core.scheduler.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Plans;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the leader's evaluations from this server's latest state. An evaluation that exceeds the
 * {@link Effort} of one thread moves to the next, so a slow search delays only other slow ones.
 */
final class PlannerService {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerService.class);

  private static final int MAX_BATCH_SIZE = 32;
  private static final long MAX_BATCH_NANOS = 500_000;

  private record Request(int leaderId, long term, Evaluation evaluation) {}

  /** A job has at most one evaluation of each kind outstanding, so a newer one replaces it. */
  private record Key(String jobName, Evaluation.Kind kind) {}

  /** One planner. Confined to one thread. */
  private final class Level {
    private final Effort effort;
    private final RandomGenerator random = context.random().split();
    private Planner planner;

    Level(Effort effort) {
      this.effort = effort;
      this.planner = new Planner(random, effort);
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

  /** The evaluations that wait for one level. Background ones go last. */
  private final class SearchQueue {
    private final Level level;
    private final Executor executor;
    private final Consumer<Request> onLimitExceeded;
    private final CoalescedTask searchTask;
    private final SequencedMap<Key, Request> requests = new LinkedHashMap<>();
    private final SequencedMap<Key, Request> backgroundRequests = new LinkedHashMap<>();
    private long term;
    private int leaderId;

    SearchQueue(Effort effort, Component component, Consumer<Request> onLimitExceeded) {
      this.level = new Level(effort);
      this.executor = context.environment().getExecutor(component);
      this.onLimitExceeded = onLimitExceeded;
      this.searchTask = new CoalescedTask(executor, this::runSearches);
    }

    /** Thread-safe. */
    void addRequests(List<Request> added) {
      executor.execute(() -> {
        added.forEach(this::enqueueRequest);
        searchTask.scheduleRun();
      });
    }

    private void enqueueRequest(Request request) {
      if (request.term() != term) {
        term = request.term();
        leaderId = request.leaderId();
        requests.clear();
        backgroundRequests.clear();
      }
      Evaluation evaluation = request.evaluation();
      Key key = new Key(evaluation.getJobName(), evaluation.getKind());
      (evaluation.getBackground() ? requests : backgroundRequests).remove(key);
      (evaluation.getBackground() ? backgroundRequests : requests).put(key, request);
    }

    /** Short searches in the background share one message. */
    private void runSearches() {
      long startNanos = context.readNanos();
      Plans.Builder plans = Plans.newBuilder().setTerm(term);
      while (!(requests.isEmpty() && backgroundRequests.isEmpty())) {
        if (plans.getPlansCount() == MAX_BATCH_SIZE
            || context.readNanos() - startNanos > MAX_BATCH_NANOS) {
          searchTask.scheduleRun();
          break;
        }
        Request request =
            (requests.isEmpty() ? backgroundRequests : requests).pollFirstEntry().getValue();
        Plan plan = level.createPlan(request.evaluation());
        if (plan == null) {
          onLimitExceeded.accept(request);
        } else {
          plans.addPlans(plan);
        }
        if (plan != null && !request.evaluation().getBackground()) {
          searchTask.scheduleRun();
          break;
        }
      }
      if (plans.getPlansCount() > 0) {
        sendPlans(leaderId, plans);
      }
    }
  }

  private final NodeContext context;
  private final Supplier<ClusterState> stateSupplier;
  private final Level quickLevel;
  private final SearchQueue thoroughQueue;

  PlannerService(NodeContext context, Supplier<ClusterState> stateSupplier) {
    this.context = context;
    this.stateSupplier = stateSupplier;
    this.quickLevel = new Level(Effort.QUICK);
    SearchQueue unlimitedQueue = new SearchQueue(Effort.UNLIMITED, Component.LONG_SEARCH, _ -> {});
    this.thoroughQueue =
        new SearchQueue(
            Effort.THOROUGH,
            Component.SEARCH,
            request -> unlimitedQueue.addRequests(List.of(request)));
  }

  /** Runs on {@link Component#PLANNER}. */
  void planEvaluations(int leaderId, Evaluations evaluations) {
    Plans.Builder plans = Plans.newBuilder().setTerm(evaluations.getTerm());
    List<Request> deferred = new ArrayList<>();
    for (Evaluation evaluation : evaluations.getEvaluationsList()) {
      Hop.PLANNING.recordJob(evaluation.getJobName());
      Plan plan = evaluation.getBackground() ? null : quickLevel.createPlan(evaluation);
      if (plan == null) {
        deferred.add(new Request(leaderId, evaluations.getTerm(), evaluation));
        plan = Plan.newBuilder().setEvaluationId(evaluation.getId()).setDeferred(true).build();
      }
      Hop.PLANNED.recordJob(evaluation.getJobName());
      plans.addPlans(plan);
    }
    sendPlans(leaderId, plans);
    if (!deferred.isEmpty()) {
      thoroughQueue.addRequests(deferred);
    }
  }

  private void sendPlans(int leaderId, Plans.Builder plans) {
    context.sendMessage(leaderId, PeerMessage.newBuilder().setPlans(plans));
  }
}
