package dev.tiller.bench.report;

import dev.tiller.bench.trace.TraceEvent;
import java.net.URI;

/**
 * One request of a reader loop.
 *
 * @param status 0 if no complete response arrived
 * @param firstByteUs when the headers arrived, or the request failed
 */
public record ReaderSample(
    TraceEvent.Readers loop, URI server, int status, long sendUs, long firstByteUs, long endUs) {}
