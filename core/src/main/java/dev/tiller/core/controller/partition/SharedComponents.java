package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.BulkWindow;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.ClusterResourceQueue;
import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.jobs.GuardedReconciler;
import dev.tiller.core.jobs.HeldJobs;
import dev.tiller.core.jobs.TrackedJobs;
import dev.tiller.core.jobs.WorkerWatcher;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.placement.Placer;

/**
 * The controller's objects that all partitions share. No thread writes them while partitions run,
 * except each job's own element of {@code trackedJobs}.
 */
public record SharedComponents(
    ProposedState proposed,
    Steps steps,
    WorkQueue work,
    SharedJobQueue queue,
    PlacementQueue placements,
    Placer placer,
    GuardedReconciler reconciler,
    TrackedJobs trackedJobs,
    WorkerWatcher workerWatcher,
    FinishedJobs finishedJobs,
    BulkWindow bulkWindow,
    HeldJobs heldJobs,
    ClusterResourceQueue resourceQueue,
    ControllerCounters counters) {}
