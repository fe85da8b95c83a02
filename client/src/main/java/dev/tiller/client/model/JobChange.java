package dev.tiller.client.model;

/** The result of a write to a job. For a dispatch, {@code name} is the child's. */
public record JobChange(String name, long version, ChangeOutcome outcome, String namespace) {}
