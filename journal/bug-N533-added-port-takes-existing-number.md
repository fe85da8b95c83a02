# N533: a port that an update added took the number of an existing one

**Found by** an independent tester of the scheduler (a model). When `ports: [http]` became `[http, admin]`, `admin` got the number of `http`, and a job with that port in a template restarted.

**Cause.** A successor reused its predecessor's ports by position in the sorted names.

**Fix.** It first keeps the port of each name. Further names then take the remaining ports, as before, so a slot holds no more of them.

**Test.** `PortUpdateTest.successorKeepsThePortOfEachName` failed without the fix.

**Cost.** A lookup of the predecessor's version for each port. Not measured.
