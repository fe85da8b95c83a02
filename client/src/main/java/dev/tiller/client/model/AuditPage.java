package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes, newest first. A page of a long search may be short or empty although more follow. */
public record AuditPage(List<AuditEntry> items, @Nullable String nextPageToken) {}
