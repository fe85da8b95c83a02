/** Decides the commands of users and workers. */
@NullMarked
package dev.tiller.core.controller.commands;

import org.jspecify.annotations.NullMarked;
