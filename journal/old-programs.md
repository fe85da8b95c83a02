# Only programs of 0.3.0 run beside 0.4.0

**Problem.** Support for running programs of 0.1.0 and 0.2.0 was spread over about 50 files: a second health protocol, whole assignments, an agent that masked
secrets for its supervisor, and over 40 checks of feature level 3 in decisions. Few tests ran those branches, and two known bugs (N12, N321) existed only there.

**Decision.** Refuse those programs, then delete their branches. Their data still opens.

## How an old program is recognized

No release sends its version in a handshake, and those of 0.3.0 must be accepted unchanged. So each check uses something that 0.3.0 already sends.

| Who refuses whom | Evidence | Not chosen |
|---|---|---|
| A server, a peer | Since 0.3.0 the frame after the hello has the sender's count. The connection joins its link only then | The level in the peer's status: Raft frames would pass before the first status |
| A gateway, an agent or supervisor | An `exec` worker lacks `capability.raw_clock`, which an agent of 0.3.0 reports only if its supervisor has it too | Parsing the two version attributes |
| An agent, a supervisor | The same feature. One without tasks is replaced as before | Replacing one with ended tasks too: its stored results would have unmasked secrets |
| An agent, a gateway | `protocol_level` in its status | |

At first only the dialling server logged the refusal. With a real server of 0.1.0 that logged just `closed`, so now both ends log it, once for each peer.
A simulated worker of 0.2.0, which only `tiller dev` and the benchmark start, is not recognized.

## Why `SlewedClocks` stays

The plan was to delete it once old supervisors are refused. That breaks P3 twice. A lease that was granted just before the upgrade can run for `max_lease` on the
slewed clock. And during the upgrade, a gateway of 0.3.0 still forwards that worker's renewals to a new leader. Waiting once after the upgrade would need a stored
deadline and a second hold, which is more code than the 30 lines that read the worker's record. So these count as a reader of old data.
`SlewedClockTest` now gives the worker its old record after its last renewal. The hold after a recovery stays a ninth longer, because the lost history may have granted such a lease.

## Level 3 in decisions

A new leader raises a state of level 1 or 2 before its first decision, without waiting for its peers, since none that it accepts is older. Apply is unchanged, and replays
old entries. The tests that made old state by deciding at level 2 now load a stored snapshot, or were deleted with their branch. What decisions still know of old data:
revisions of earlier levels (`JobVersions.findRevision`), tokens without a generation, and the idempotency keys of 0.1.0.

A backup of level 4 has format version 5, so that 0.3.0 refuses it, for the reason of [N17](bug-N17-restore-with-old-cli.md).

## `raft_port`

Nothing listens on it, but it is part of the address that identifies a server in the stored membership, so dropping it would make every server a stranger.
It now defaults to `http_port` + 3, which every generated configuration has, and is written only if it differs.

## Checks

| On real processes | Result |
|---|---|
| `bin/check-upgrade` from 0.3.0, scale 0.05, on a loaded machine | No violation, failed request or stopped task. The slowest acknowledgement took 0.7 s |
| A server of 0.2.0 as a peer | Refused with the message. The old server redials, and logs about 40 lines a second |
| Agents of 0.1.0 and 0.2.0; an agent of 0.3.0 on their supervisors | Each logs the gateway's refusal |
| This agent on those supervisors, with a task | Exits with the message, and starts once that process is killed |
| Data directories of 0.1.0 and 0.2.0 | Open with their job, and reach level 4 |

`DataDirectoryFixtureTest` opens a directory and a backup of each of the three releases.
