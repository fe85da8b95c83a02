/** The kernel's clocks on which servers and workers measure leases. */
@NullMarked
package dev.tiller.protocol.clock;

import org.jspecify.annotations.NullMarked;
