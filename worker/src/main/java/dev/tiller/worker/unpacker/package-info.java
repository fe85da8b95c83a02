/**
 * The program that unpacks a task's artifacts, in the task's sandbox and as its user. It may use
 * only the JDK and Commons Compress. See journal/artifact-manifest.md.
 */
@NullMarked
package dev.tiller.worker.unpacker;

import org.jspecify.annotations.NullMarked;
