# What a release records

Testers (models) found about twenty bugs in [releases](releases.md) with four causes. In each, a fact was inferred in several places, or known only to the client.
The options that were not chosen were compared by reading the code, and were not built.

## The undo set and the state budget

The budget counts shared content once, and the undo set copied it for each job: 576 MB for 2,400 jobs that were charged 6 MiB.

| Option | Result |
|---|---|
| Only charge the copies | Safe, but that prune would always be refused |
| References into the content store | No second copy. But snapshot rounds, the scrubber and merged apply derive the reference counts from jobs alone, and deleting a set would visit every change |
| **A table of chunks in the set** | Chosen. At most one more copy of the distinct content, and a set is still deleted in constant time. That prune now peaks at 10% of a budget of 102 MiB |

Uploads stay unpacked. They are admitted by their size, so they are refused in time. Until the cluster has level 5, the undo set is unpacked too, but charged and refused in the same way.

## When a change is done

The list of fingerprints, the leader's polls and a repeated revert each had a definition. Making all three evaluate the job's present state fixes N1717, but makes N1725 worse:
a job that loses a task to a preemption would block every later apply. So "done" is an event, which `ChangeProgress` decides once, and which the owner's record keeps.

Reading it from the latest change set would have needed no field, but an apply that omits the job replaces that set.

## A batch run that is deleted

| Option | Why not |
|---|---|
| Never delete a release's finished jobs | `job delete` and the limit of 30,000 still do |
| Compare fingerprints on the server | They cannot tell a moved tag, and API clients need not send one |
| Take every deleted dependency for completed | A job would run after a failed migration |
| Record the outcome when the job finishes | A restart or a scaling resumes it, in several places |
| **Hashes at the submission, and the outcome at the deletion** | Chosen. There are two deletions, and the outcome is final then |

There are two hashes because a live job has two rules: other resources run a failed slot again, but not a completed one.

## A revert of a running apply

Checking before the halt and again after it leaves a refusal that has had an effect, only rarer. One command with the usual compare-and-set would lose against any quick apply, whose every change raises the generation.
So the leader accepts any generation of the checked apply. It then lacks exact counts, which its scan of the set supplies.
