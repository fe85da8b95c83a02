package dev.tiller.server.leader;

import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.EntrySummary;

/** What the leader computed of one of its own entries before the commit. */
public record PredictedEntry(EntryApplier.Applied outcome, EntrySummary summary) {}
