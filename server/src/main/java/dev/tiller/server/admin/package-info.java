/** Commands that write the files of stopped servers: initialization, restore and recovery. */
@NullMarked
package dev.tiller.server.admin;

import org.jspecify.annotations.NullMarked;
