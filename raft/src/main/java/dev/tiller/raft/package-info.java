/**
 * The consensus core: Raft with joint consensus, and recovery from a lost or old disk. It has no
 * I/O, threads or clock. {@link dev.tiller.raft.RaftCore} is the entry point.
 */
@NullMarked
package dev.tiller.raft;

import org.jspecify.annotations.NullMarked;
