package dev.tiller.core.placement.reservation;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.placement.Placer;

/** A step of the {@link Placer} that waits in the fair queue, for the flow of one job. */
public sealed interface PlacementStep extends WorkQueue.Item
    permits QueuedPlan, PendingOffers.QueuedOffer, Claims.QueuedSurvey {}
