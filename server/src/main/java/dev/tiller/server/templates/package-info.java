/** The template language of a task's files. */
@NullMarked
package dev.tiller.server.templates;

import org.jspecify.annotations.NullMarked;
