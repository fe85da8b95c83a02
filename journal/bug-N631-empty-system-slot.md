# N631: a system job's slot stays empty

**Found by** the simulator at `8ea7831e`, in the seed 7406810. **Open; it was not examined, for lack of time, and not run on real processes.**

**Symptom.** A slot had failed three times under the previous version. After a successful rollout it was still empty 120 s later. The job said that the worker lacked capacity, and the checker that the task fitted.

**Cause.** Unknown. It may be the checker's fault, and it is not known whether 0.2.0 has it.

**Test.** None. The test of the seed passed once other messages had changed, and was removed.

**Cost.** None, because nothing was changed.
