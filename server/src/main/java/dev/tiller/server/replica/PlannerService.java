package dev.tiller.server.replica;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.scheduler.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.Plans;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the leader's evaluations from this server's latest state. Runs on its own executor. */
final class PlannerService {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerService.class);

  private final NodeContext context;
  private final Supplier<ClusterState> stateSupplier;
  private final RandomGenerator random;
  private Planner planner;

  PlannerService(NodeContext context, Supplier<ClusterState> stateSupplier) {
    this.context = context;
    this.stateSupplier = stateSupplier;
    this.random = context.random().split();
    this.planner = new Planner(random);
  }

  void planEvaluations(int leaderId, Evaluations evaluations) {
    Plans.Builder plans = Plans.newBuilder().setTerm(evaluations.getTerm());
    for (Evaluation evaluation : evaluations.getEvaluationsList()) {
      plans.addPlans(createPlan(evaluation));
    }
    context.counters().plans.add(plans.getPlansCount());
    context.sendMessage(leaderId, PeerMessage.newBuilder().setPlans(plans));
  }

  private Plan createPlan(Evaluation evaluation) {
    long startNanos = context.readNanos();
    try {
      planner.synchronizeState(stateSupplier.get());
      return planner.createPlanAndReserve(evaluation, startNanos);
    } catch (RuntimeException exception) {
      // An empty plan leaves the job to the leader, which sets it aside if it fails there too.
      LOG.error("cannot plan job={}", evaluation.getJobName(), exception);
      planner = new Planner(random);
      return Plan.newBuilder().setEvaluationId(evaluation.getId()).build();
    } finally {
      context.environment().recordLatency(Stage.PLAN, context.readNanos() - startNanos);
    }
  }
}
