package dev.tiller.core.placement;

import dev.tiller.core.decision.WorkQueue;

/** A step of the {@link Placer} that waits in the fair queue, for the flow of one job. */
public sealed interface PlacementStep extends WorkQueue.Item
    permits QueuedPlan, PendingOffers.QueuedOffer, Claims.QueuedSurvey {}
