/** The Java runtime: threads, library loading, compiler warm-up and heap growth. */
@NullMarked
package dev.tiller.server.jvm;

import org.jspecify.annotations.NullMarked;
