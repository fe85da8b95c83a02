package dev.tiller.core.controller.queue;

/** The kinds of step that the leader's thread takes. Each step is bounded. */
public enum StepKind {
  /** A user's command. The subject is its kind and the name that it concerns. */
  COMMAND,
  /** A gateway's registrations, renewals and task reports. */
  WORKER_BATCH,
  /** One pass over the changed slots of the job that is the subject. */
  RECONCILIATION,
  /** A plan, freed capacity or a preemption. The subject is the job, if there is one. */
  PLACEMENT,
  /** The concurrent steps of all job partitions in one round, and their join. */
  PARTITIONS,
  /** The search for the jobs that changed workers concern. */
  WORKER_CHANGES,
  /** The next changes of the release that is the subject, and the outcomes of earlier ones. */
  RELEASE,
  LEASES,
  TIMERS,
  /** A new leader's search for jobs with unfinished work. */
  RECOVERY,
  /** The deletion of finished jobs, old idempotency keys, and deleted namespaces in tokens. */
  COLLECTION
}
