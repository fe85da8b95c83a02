package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live tasks of up to 128 workers. {@code nextPageToken} is absent on the last page. */
public record TaskUsagePage(List<TaskUsage> items, @Nullable String nextPageToken) {}
