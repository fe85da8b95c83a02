package dev.tiller.client.model;

/** The result of one step towards a new secrets key: how many values had another key before it. */
public record Reencryption(int outdatedCount) {}
