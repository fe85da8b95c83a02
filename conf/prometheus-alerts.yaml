# Example Prometheus alert rules for one cluster, scraped as job="tiller". See docs/monitoring.md.
groups:
  - name: tiller
    rules:
      - alert: TillerNoLeader
        expr: (sum(tiller_leader * tiller_quorum) or vector(0)) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: No server leads a quorum. Writes are refused. Unless a majority of the servers answers, tasks stop when their leases run out.

      - alert: TillerLeasesOnPromises
        expr: min(tiller_lease_promise_remaining_seconds) < +Inf
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: No entry commits, and leases run on the voters' promises. Tasks stop in {{ $value | humanizeDuration }}.

      - alert: TillerQuorumAtRisk
        expr: max(tiller_responsive_voters) <= floor(max(tiller_voters) / 2) + 1 and max(tiller_voters) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more failed voter would end the quorum.

      - alert: TillerQuorumDependsOnOneSite
        expr: max(tiller_critical_sites * tiller_quorum) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The loss of one site would end the quorum. `tiller cluster status` names it.

      - alert: TillerServerOutOfService
        expr: tiller_serving == 0 or up{job="tiller"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no clients or workers. `tiller cluster status` says why."

      - alert: TillerReplicaLagging
        expr: tiller_lag_entries > 1000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} log entries behind."

      - alert: TillerForkedServer
        expr: tiller_log_forked_peers > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses a server whose history has diverged. Its log names that server; stop it."

      - alert: TillerDiskStalled
        expr: tiller_log_disk_stall_seconds > 1
        labels: {severity: warning}
        annotations:
          summary: "A log write on {{ $labels.instance }} has taken {{ $value }} s."

      - alert: TillerSlowTaskStarts
        expr: histogram_quantile(0.99, sum by (le) (rate(tiller_task_start_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of start latency exceeds 1 s. Compare the stages in tiller_stage_seconds.

      - alert: TillerLeasesAtRisk
        expr: min(tiller_lease_at_risk_workers) > 0.01 * max(sum without (status) (tiller_workers))
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} workers, over 1%, have used half of a lease without renewing."

      - alert: TillerStateRepaired
        expr: >-
          increase(tiller_derived_rebuilds_total[15m])
          + increase(tiller_rejected_entries_total[15m])
          + increase(tiller_state_reloads_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged state. See `tiller cluster repairs`."

      - alert: TillerWorkerFaulty
        expr: max(max_over_time(tiller_faulty_workers[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Tasks fail on a worker and succeed on others. See `tiller worker list`.

      - alert: TillerStateBudgetLow
        expr: max(tiller_state_charged_bytes / (tiller_state_budget_bytes > 0)) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The state uses over 80% of its budget, and growth is refused at 100%. Purge jobs, or raise every server's heap.

      - alert: TillerJobQuarantined
        expr: max(tiller_quarantined_jobs) > 0
        labels: {severity: critical}
        annotations:
          summary: A job has damage that could not be repaired. See `tiller cluster repairs`.

      - alert: TillerJobCrashLooping
        # A task may be healthy for a moment between two crashes.
        expr: max(max_over_time(tiller_crash_looping_jobs[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The tasks of a job keep failing. `tiller job list` gives the reason.

      - alert: TillerCertificateNotRenewed
        expr: tiller_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 90 days."
