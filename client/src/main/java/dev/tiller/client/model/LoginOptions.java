package dev.tiller.client.model;

import java.util.List;

/** The names of the providers through which people log in. */
public record LoginOptions(List<String> providers) {}
