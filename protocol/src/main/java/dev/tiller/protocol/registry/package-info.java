/** What servers and workers share about their use of image registries through skopeo. */
@NullMarked
package dev.tiller.protocol.registry;

import org.jspecify.annotations.NullMarked;
