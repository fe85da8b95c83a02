package dev.tiller.server.log.storage;

import dev.tiller.core.state.RandomAccessBytes;
import java.util.List;

/** {@code files} is the body of {@code stored}: each of its parts, and then its own bytes. */
public record MappedSnapshot(StoredSnapshot stored, List<RandomAccessBytes> files) {}
