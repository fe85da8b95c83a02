package dev.tiller.core.controller;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import java.util.function.IntPredicate;

/**
 * A job's slots that still need a worker.
 *
 * @param placedCount how many of the offered workers were used
 * @param mayUseWorker for a system job, accepts only the workers of those slots
 */
record Demand(
    JobSpec spec, Evaluation.Builder evaluation, int placedCount, IntPredicate mayUseWorker) {}
