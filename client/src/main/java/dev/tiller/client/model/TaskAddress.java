package dev.tiller.client.model;

import java.util.List;
import java.util.Map;

/** Where a healthy task listens. */
public record TaskAddress(
    long taskId,
    int slot,
    String worker,
    String datacenter,
    String address,
    Map<String, Integer> ports,
    List<String> tags) {}
