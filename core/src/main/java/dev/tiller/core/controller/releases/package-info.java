/** Decides the commands of releases, and submits their changes as ordinary job commands. */
@NullMarked
package dev.tiller.core.controller.releases;

import org.jspecify.annotations.NullMarked;
