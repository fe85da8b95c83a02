package dev.tiller.core.controller.partition;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;

/**
 * A command whose decision may wait for the partitions' next round.
 *
 * @param acceptedSequence the sequence that server {@code originId} had applied when it accepted
 *     the command
 * @param isLate tells, at the time of the decision, whether the command is too old to have an
 *     effect
 * @param onDecided gets the result, which holds only if the then open entry applies, and the bytes
 *     that the decision has added to that entry
 */
public record SubmittedCommand(
    Command command,
    int originId,
    long acceptedSequence,
    BooleanSupplier isLate,
    ObjIntConsumer<CommandResult> onDecided) {}
