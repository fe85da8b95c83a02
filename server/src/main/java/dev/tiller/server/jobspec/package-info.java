/** Converts between users' job definitions and canonical job specs. */
@NullMarked
package dev.tiller.server.jobspec;

import org.jspecify.annotations.NullMarked;
