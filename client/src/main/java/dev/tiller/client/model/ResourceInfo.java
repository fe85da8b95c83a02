package dev.tiller.client.model;

/** A counted resource of the cluster. {@code used} exceeds {@code limit} only after a reduction. */
public record ResourceInfo(String name, long limit, long used) {}
