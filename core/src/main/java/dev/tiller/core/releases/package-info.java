/** Checks the changes of a release on a snapshot, outside the leader's thread. */
@NullMarked
package dev.tiller.core.releases;

import org.jspecify.annotations.NullMarked;
