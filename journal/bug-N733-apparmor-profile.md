# N733: under AppArmor, no port with `to` started

**Found by** a tester of release 0.3.0 (a model). Debian 12 and 13 enable AppArmor, and their `passt` package brings a profile. The machine of `bin/check-systemd` had no `apparmor` package, so nothing loaded it.

**Cause.** The profile denied the paths of `task-network.sh`. With `apparmor` in that machine:

| Debian | The task's detail | Denied |
|---|---|---|
| 12 | Couldn't open network namespace /run/netns/relay | Reading that file |
| 13 | Couldn't open PID file /run/pid: Permission denied | Creating that file |

**Fix.** The namespaces are in `/run/user/0/netns`, and the PID file and the log in `/tmp`, which both profiles allow. `/run` and now `/tmp` are file systems of that one
sandbox, so the fixed names neither collide nor appear on the machine. A profile of our own would have to be installed and kept in step with pasta, and running pasta
outside its profile would override the administrator.

**Test.** The guest of `bin/check-systemd` first requires that the profile is enforced, and prints the denials after a failure. It failed as above on both releases. With the fix all its checks
passed on Debian 12, for root and for an ordinary user. On Debian 13 a guest with only the checks of containers and private files passed, for both. The cached Debian tree is now named after its list of packages, since an old one would lack `apparmor`.

**The guest on a busy host.** With a load of 50 to 160 on 32 cores, a run took 28 minutes.

- Three runs failed in a call of the API, before any container. One's log shows the emulated server pausing for 1.5 s and not serving. The guest's calls now retry a 503 or 504, as the API's clients do.
- A run on Debian 13 passed the forwarded port, and failed later: the server's JVM got SIGILL four bytes into the compiled `Double.compare`. That suggests the emulation of code that the JVM patches. It was seen once, and not traced (N852).
- A later run on Debian 12 passed root's containers, and then measured 84 units of CPU time where the check allows 79 and expects 40. The check counts the time for which a virtual processor waits. Its limit is unchanged.

**Cost.** One more mount for each task with its own network.
