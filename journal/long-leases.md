# Long leases

## Problem

Pausing two of three servers for 30 s stopped every service, because a lease was at most five minutes and 20 s by
default. Raising the bound alone would have broken three things, found by reading each use of the constant:

| Use | With seven days |
|---|---|
| A server attested elapsed time from a timeline in memory, which each restart emptied | Servers that restart more often than the lease lasts never expire it |
| That timeline had a sample every 40 ms | 15 million samples |
| The leader asked for one attestation for each distinct lease, in whole seconds | Up to 604,800 in every status message |

## Options for the elapsed time

| Option | Judgement |
|---|---|
| Wall clocks | No lease may depend on one. |
| Checkpoints of attested time in the log | Survives a wiped disk, but adds a periodic write and a new rule to apply, and each checkpoint needs a majority's attestations to keep P5. |
| **Each server stores its own timeline** | Chosen. An attestation stays one server's own word, and apply is unchanged. |

Every 5 s a server writes the age of each sample. After a restart the ages continue from there, so the time for which
it was down, and up to 5 s before, does not count. A missing, old or damaged file only makes ages smaller, which is safe.

Samples are thinned so that an age falls short by at most 1/256 of itself: 84 ms at the default lease. A week of
samples takes under 80 KB (`ApplyTimelineTest`). Requested times are rounded up to eight significant bits, which adds
under 1% and leaves leases of up to 255 s exact.

The timeline used to be cleared whenever the state was replaced, which includes loading the snapshot at a start. It is
now cleared only when the server's state has diverged.

## Where max_lease lives

It is configuration, because a restore may lose the entry that raised it. The independent check then found that
`cluster init-server` wrote the default of five minutes whatever the cluster used, so a replaced server could hold a
recovered cluster for too short a time. Each leader now also records its value. An added or restored server starts from
that record, and a hold lasts for the longer of the two.

## What else changed

- A transaction that records a loss carried every attestation that the leader held. It now carries one for each server and lease.
- A worker is `down` after 21.4 s, but its long-leased tasks stay on record. `tiller worker remove --force` frees them.
  It is refused while the worker is `ready`, since a worker that renews is evidently not off.
