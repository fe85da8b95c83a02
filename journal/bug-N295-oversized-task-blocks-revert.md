# N295: an oversized task can block its own revert

**Found by** a developer (a model), in the controller's test fixture. It was not run on real processes.

**How it showed.** One task of a failed version filled the only worker. The revert did not replace it.

**Cause.** The revert's empty slots use up `max_parallel`, so the budget allows no further stop.

**Status.** Open. No fix was attempted, and it has no test yet.
