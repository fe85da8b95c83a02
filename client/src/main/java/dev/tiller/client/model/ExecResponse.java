package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The output of a command from the requested offsets on.
 *
 * @param stdinOffset how much of the input the command has taken; send the rest again
 * @param exitCode present once the command has exited, and no output follows this
 */
@SuppressWarnings("ArrayRecordComponent") // Only encoded; never compared.
public record ExecResponse(
    String session, byte[] stdout, byte[] stderr, long stdinOffset, @Nullable Integer exitCode) {}
