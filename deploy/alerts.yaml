# Prometheus alert rules. They expect a job named "pemba" that scrapes /metrics on every node.
groups:
  - name: pemba
    rules:
      - alert: PembaLogLacksMajority
        expr: >
          2 * sum(max by (voter) (pemba_voter_up) unless max by (voter) (pemba_voter_has_vote) == 0)
          <= count(max by (voter) (pemba_voter_up) unless max by (voter) (pemba_voter_has_vote) == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Too few voters work, so writes fail and nodes refuse checks.
          runbook: docs/runbooks.md#pembaloglacksmajority

      - alert: PembaRegionNotServing
        expr: >
          count by (region) (last_over_time(pemba_node_info[6h]))
          unless count by (region) (pemba_node_info and on (instance) pemba_serving == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.region }} answers checks. Send its clients to another region.
          runbook: docs/runbooks.md#pembaregionnotserving

      - alert: PembaRefusingCalls
        expr: >
          sum by (instance) (rate(pemba_calls_total{code=~"Unavailable|DeadlineExceeded"}[2m]))
          / sum by (instance) (rate(pemba_calls_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses more than 1% of its calls, or lets them run out of time."
          runbook: docs/runbooks.md#pembarefusingcalls

      - alert: PembaOutOfRequestMemory
        expr: sum by (instance, kind) (rate(pemba_request_refusals_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for some {{ $labels.kind }}. A client sends too many at once, or --memory is too low."
          runbook: docs/runbooks.md#pembaoutofrequestmemory

      - alert: PembaVoterDown
        expr: max by (voter) (pemba_voter_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Voter {{ $labels.voter }} does not vote.
          runbook: docs/runbooks.md#pembavoterdown

      - alert: PembaNodeDown
        expr: up{job="pemba"} == 0 or pemba_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer checks."
          runbook: docs/runbooks.md#pembanodedown

      - alert: PembaSlowChecks
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(pemba_call_seconds_bucket{method="CheckPermission"}[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Checks on {{ $labels.instance }} take over 10 ms at p99. Fully consistent ones always do.
          runbook: docs/runbooks.md#pembaslowchecks

      - alert: PembaNodeLagging
        expr: pemba_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is seconds behind the log, or its clock is wrong."
          runbook: docs/runbooks.md#pembanodelagging

      - alert: PembaSlotsMissing
        expr: pemba_slots_missing > 0 and delta(pemba_slots_missing[30m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks slots and is not gaining them."
          runbook: docs/runbooks.md#pembaslotsmissing

      - alert: PembaDiskFilling
        expr: pemba_disk_free_bytes / pemba_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is over 85% full. A node refuses writes when it has no room.
          runbook: docs/runbooks.md#pembadiskfilling

      - alert: PembaVoterShortOfSpace
        expr: max by (voter) (pemba_voter_short_of_space) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk of voter {{ $labels.voter }} is nearly full. Writes are refused whenever a majority needs it.
          runbook: docs/runbooks.md#pembavotershortofspace

      - alert: PembaBackupBehind
        expr: >
          min(pemba_backup_age_seconds) > 60
          or absent(pemba_backup_age_seconds) and on () count(last_over_time(pemba_backup_age_seconds[1d]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The continuous backup has stopped or fallen behind, so a restore would lose the newest writes.
          runbook: docs/runbooks.md#pembabackupbehind

      - alert: PembaDecisionsDropped
        expr: increase(pemba_decisions_dropped_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The decision log of {{ $labels.instance }} has a gap, because its file or its bucket is slow or cannot be written.
          runbook: docs/runbooks.md#pembadecisionsdropped

      - alert: PembaDecisionsNotShipped
        expr: increase(pemba_decisions_failed_uploads_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The decision log of {{ $labels.instance }} does not reach its bucket, and will have a gap once its disk space is used.
          runbook: docs/runbooks.md#pembadecisionsnotshipped

      - alert: PembaBadKeyFile
        expr: pemba_key_file_errors > 0
        labels: {severity: warning}
        annotations:
          summary: The key file of {{ $labels.instance }} has errors, so some keys may be refused and a restart would fail.
          runbook: docs/runbooks.md#pembabadkeyfile

      - alert: PembaCertificateExpiring
        expr: pemba_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.use }} certificate of {{ $labels.instance }} ends within two weeks.
          runbook: docs/runbooks.md#pembacertificateexpiring
