# Checking the consensus rules

## Problem

The rules for identity, membership, founding, epochs and forks were reasoned, not tested. The earlier
[model](recovery.md#what-the-model-covers) had no membership changes, and every known violation was outside it.

## Three levels

| Check | Runs | Finds | Misses |
|---|---|---|---|
| `RecoveryModel` | Every schedule of an abstraction, within small bounds | Unsafe rules | Bugs in the code; liveness |
| `RandomScheduleTest` | The real core, under an adversary that strikes just after a vote or an acknowledgement | Bugs in the core; deadlocks | Storage and the driver |
| The [simulator](simulator.md) | The real core, driver, storage, replica and workers | Bugs between the layers | Rare interleavings of votes |

An exhaustive search of the real core was considered and not tried: its timers, sessions and rounds make nearly every state
distinct.

## The model

A leader appends a no-op and then the stages of up to two membership changes, so a log is named by a campaign and a stage.
States are stored as 64-bit fingerprints, which makes a missed state possible but unlikely: about one chance in 7,000 for
the largest search. Times are from a shared machine.

| Voters | Campaigns | Faults | States | Time | Result |
|---|---|---|---|---|---|
| 3 | 2 | 1 undetected rollback, 2 reboots | 841,590 | 1 s | Safe |
| 3 | 3 | 1 undetected rollback, 1 reboot | 3,658,536 | 5 s | Safe |
| 3 | 3 | 3 wipes | 4,035,890 | 6 s | Safe |
| 4 | 2 | 2 wipes | 586,887 | 1 s | Safe |
| 5 | 2 | 1 undetected rollback, 1 reboot | 21,845,641 | 61 s | Safe |
| 5 | 2 | 1 wipe | 499,594 | 1 s | Safe |
| 5 | 2 | 2 wipes | 6,941,857 | 18 s | Safe |
| 5 | 3 | 1 wipe | 32,819,635 | 117 s | Safe |
| 1 to 2 | 3 | 2 wipes | 370,607 | 1 s | Safe |
| 3 to 2 | 2 | 2 wipes | 1,024,189 | 1 s | Safe |
| 3 to 2 | 3 | 1 wipe | 3,031,763 | 5 s | Safe |
| 3 to 2 to 1 | 3 | 1 wipe | 20,353,459 | 37 s | Safe |
| 3 to 3, one replaced | 2 | 1 wipe | 5,705,129 | 13 s | Safe |
| 3 to 4 | 2 | 1 wipe | 1,510,876 | 3 s | Safe |
| 4 to 3 | 2 | 1 undetected rollback, 1 reboot | 71,490,939 | 200 s | Safe |
| 4 to 3 | 2 | 1 wipe | 1,294,595 | 2 s | Safe |
| 4 to 3 | 2 | 2 wipes | 22,006,596 | 48 s | Safe |
| 4 to 3 to 2 | 2 | 1 wipe | 12,035,645 | 29 s | Safe |
| 4 to 5 | 2 | 1 wipe | 12,132,339 | 36 s | Safe |
| 5 to 4 | 2 | 1 wipe | 14,867,019 | 49 s | Safe |
| 3 | 2 | 1 undetected rollback, 1 wipe | | | **Unsafe**: the documented limit |

Omitting any one of 15 rules breaks an invariant, and `RecoveryModelTest` shows each. Some need a larger case:

| Omitted rule | Smallest case tried that fails | Safe without it |
|---|---|---|
| Advance the term if no leader answers | 5 voters, 1 wipe | 3 or 4 voters |
| Confirm votes | 5 voters, 1 wipe | 3 voters |
| Confirm a vote only within one boot | 5 voters, 2 wipes | |
| Take no floor from a deposed leader | 3 voters, 3 campaigns | 2 campaigns |
| Joint consensus | 4 to 3 voters, 1 wipe | |
| Suffice for later memberships | 4 to 3 voters, 1 wipe | |

The model does not cover snapshots, identities, founding, the choice of an epoch's number, or two servers that collect
answers at once. The other two checks do. It has no step for `--trust-disk`, which on a disk that has lost nothing equals a restart of the process.

## Falling floors and forced recovery

The fixes of [N34](bug-N34-replaced-directory-in-later-epoch.md) and [N45](bug-N45-floor-without-holder.md) changed the rules without
the model. It now also has these steps:

- A server that has a floor collects answers again, with its first term bound, and lowers the floor.
- A recovering server answers with its disk alone, also while it has a floor and votes.
- A damaged answer names no membership, and an answer with a floor names only those of the floor.
- A search can start from the survivors of a forced recovery, of which one holds an entry of the former epoch. A survivor asks all others until its
  log has the epoch's first entry, and may use the ordinary rules once that has committed. A rollback returns it to the state before its first start.

The comparison with the code found [N180](bug-N180-image-of-a-waiting-survivor.md). With that fixed, no search found a violation. The searches of
the table above that are missing here were not repeated.

| Voters | Campaigns | Faults | States |
|---|---|---|---|
| 3 | 3 | 3 wipes | 16,530,402 |
| 3 | 3 | 1 rollback, 1 reboot | 9,217,367 |
| 3 | 3 | 1 wipe, 1 reboot | 10,425,119 |
| 4 | 3 | 1 wipe | 5,024,269 |
| 5 | 2 | 2 wipes, or 2 rollbacks | 27,589,620 each |
| 5 | 2 | 1 wipe, 1 rollback | 55,057,279 |
| 3 to 2 | 3 | 1 wipe | 10,688,402 |
| 3 to 2 | 2 | 2 wipes | 5,251,498 |
| 3 to 2 | 2 | 1 wipe, 1 reboot | 11,060,980 |
| 3 to 3, one replaced | 2 | 1 wipe | 27,887,615 |
| 3 to 4 | 2 | 1 wipe | 6,818,990 |
| 4 to 3 | 2 | 1 wipe | 6,188,598 |
| 3 survivors | 2 in the new epoch | 2 wipes | 872,656 |
| 3 survivors | 2 in the new epoch | 1 wipe, 1 reboot | 1,799,546 |
| 3 survivors | 2 in the new epoch | 1 rollback, 1 reboot | 2,378,859 |
| 4 survivors | 2 in the new epoch | 1 wipe | 5,724,368 |
| 5 survivors | 1 in the new epoch | 1 wipe, 1 rollback | 69,011,964 |

N180 itself needs five survivors, two campaigns and two faults. A search of that size with the old answer had neither ended nor found it after 15 minutes.

## What they found

- **The design's membership rule is not enough.** With single-server changes, the model breaks an invariant although the answers
  suffice for every membership that they name. The core uses [joint consensus](consensus-core.md#decisions) instead. This
  was suspected beforehand, and the model confirmed it.
- **Confirmation needs the boot id**, which version 0.1.0 lacked. This too was suspected and then confirmed.
- **A deadlock in the first core.** A wiped server answered no one until its log had reached its floor. If the only holder
  of that floor had rebooted, it waited for the wiped server's answer. A test on real sockets showed it, as did reading the
  stalls of the random schedules. A wiped server now answers with its floor.
- **A lost entry in the core, in 5 of 70,000 random schedules.** A sole voter has no one to ask, so it is exempt from
  recovery if its files show no damage. A server that had become the sole voter, and returned from an image of two voters,
  learned of that membership from an answer and took the exemption. It now applies only if the server's own log names it as
  the sole voter. The model could not find this, because it has no exemption.
- **Two leaders in the core, in 1 of 155,000 random schedules.** A damaged server answered with its floor and with the newest
  membership that it had since heard of. That membership excused the receiver from asking the earlier voters, although the
  floor did not cover their entries. The model was right and the code was not: the model reports the memberships of the
  answers that gave the floor, and now the core does too.
- **A replaced directory is a lost voter** until the replacement commits. 36 of the first 500 random schedules stalled, and
  the two that were read had a reboot in that window. That is the limit which `--trust-disk` ends.
- **Two mistakes in the model itself.** A candidate went on counting votes after it had accepted another leader's entries,
  which gave false violations. And servers knew of every commit at once, which made "suffice for later memberships" look
  unnecessary, although a directed test needs it.
