package dev.tiller.client.model;

import java.util.List;

/** Up to 1,000 qualified names of jobs that a client is about to change one by one. */
public record Selection(List<String> names) {}
