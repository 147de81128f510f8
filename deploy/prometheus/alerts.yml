# The bank loads all of these. Another member can too: those about the bank's roles never fire there.
#
# Where Prometheus discovers pods, one that is gone has no series at all, and its successor has new ones. So the rules
# remember which roles and nodes there have been, and take a counter that appears above zero as one that has risen.
groups:
  - name: tribunal-serving
    rules:
      - alert: NoGatewayReady
        expr: >-
          sum(tribunal_ready{role="gateway"}
            or max_over_time(up{job="tribunal", role=~"gateway|coordinator"}[7d]) * 0) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway can answer."
          runbook: docs/observability.md#nogatewayready

      - alert: MemberUnreachable
        expr: max by (member) (tribunal_embedders_up) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway reaches {{ $labels.member }}, so no answer is certified."
          runbook: docs/observability.md#memberunreachable

      - alert: AnswersLate
        expr: >-
          1 - sum(rate(tribunal_request_seconds_bucket{le="0.15"}[5m]))
            / sum(rate(tribunal_request_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "More than 1% of requests take over 150 ms."
          runbook: docs/observability.md#answerslate

      - alert: AnswersRefused
        expr: >-
          sum by (reason) (rate(tribunal_refusals_total{reason!="unknown_customer"}[5m]))
            / scalar(sum(rate(tribunal_answers_total[5m]))) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "More than 1% of applications are refused ({{ $labels.reason }})."
          runbook: docs/observability.md#answersrefused

      - alert: MemberOftenMissing
        expr: >-
          sum by (member) (rate(tribunal_tally_total{mark="silent"}[5m]))
            / scalar(sum(rate(tribunal_answers_total[5m]))) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} is missing from more than 1% of answers."
          runbook: docs/observability.md#memberoftenmissing

      - alert: UpdatesLate
        expr: min by (member) (tribunal_update_wait_seconds and on (instance) tribunal_ready == 1) > 20
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The updates of {{ $labels.member }} reach no gateway. It is missing for those customers once they have waited for 60 s."
          runbook: docs/observability.md#updateslate

      - alert: GatewayBehind
        expr: tribunal_revisions_behind > 0 and changes(tribunal_revision[1m]) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not applying the updates that have been announced."
          runbook: docs/observability.md#gatewaybehind

      - alert: DecisionLogExposed
        expr: tribunal_decision_own_copy == 0 or tribunal_decision_one_site == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} logs decisions without its own disk, or without the other site."
          runbook: docs/observability.md#decisionlogexposed

      - alert: NodeSlow
        expr: tribunal_delay_seconds and tribunal_slow == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} waits {{ $value | humanizeDuration }} for its {{ $labels.cause }} {{ $labels.peer }}"
          runbook: docs/observability.md#nodeslow

      - alert: DecisionLogDamaged
        expr: >-
          increase(tribunal_decision_files_damaged_total[30m]) > 0
            or (tribunal_decision_files_damaged_total > 0 unless last_over_time(tribunal_decision_files_damaged_total[1d] offset 30m))
            or (tribunal_decision_files_damaged_total > 0 and on (instance) time() - process_start_time_seconds < 30 * 60)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} found part of the decision log damaged on its disk."
          runbook: docs/observability.md#decisionlogdamaged

  - name: tribunal-training
    rules:
      - alert: NoLeader
        expr: >-
          sum(tribunal_coordinator_leading
            or max_over_time(up{job="tribunal", role=~"gateway|coordinator"}[7d]) * 0) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "No coordinator leads, so nothing trains or rolls out."
          runbook: docs/observability.md#noleader

      - alert: TrainingPaused
        expr: max by (member) (tribunal_coordinator_waiting_for) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Training is waiting for {{ $labels.member }}."
          runbook: docs/observability.md#trainingpaused

      - alert: TrainingHalted
        expr: max(tribunal_coordinator_halted) == 1
        labels: {severity: ticket}
        annotations:
          summary: "The latest run halted. The old version is still served."
          runbook: docs/observability.md#traininghalted

      - alert: CandidateRejected
        expr: max(tribunal_candidate_rejected) == 1
        labels: {severity: ticket}
        annotations:
          summary: "The charter's gates rejected a candidate. The old version is still served."
          runbook: docs/observability.md#candidaterejected

      - alert: VersionOld
        expr: time() - max(tribunal_last_publication_timestamp_seconds > 0) > max(tribunal_version_max_age_seconds)
        labels: {severity: ticket}
        annotations:
          summary: "The served version has missed a night."
          runbook: docs/observability.md#versionold

      - alert: LedgerStale
        expr: max(tribunal_coordinator_stale_ledger) == 1
        labels: {severity: page}
        annotations:
          summary: "The ledger is behind the copy in the bank's store."
          runbook: docs/observability.md#ledgerstale

  - name: tribunal-nodes
    rules:
      - alert: NodeDown
        expr: up{job="tribunal"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} does not answer."
          runbook: docs/observability.md#nodedown

      - alert: NodeGone
        expr: >-
          group by (role, member, node) (
            max_over_time(tribunal_node_info[1d]) unless on (member, node) tribunal_node_info unless on (instance) up{job="tribunal"}
          )
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.node }} is no longer among Prometheus's targets."
          runbook: docs/observability.md#nodegone

      - alert: RoleGone
        expr: group by (role) (max_over_time(up{job="tribunal", role!="worker"}[7d])) unless on (role) up{job="tribunal"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No {{ $labels.role }} is running."
          runbook: docs/observability.md#rolegone

      - alert: NodeNotReady
        expr: tribunal_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} is up, but not ready."
          runbook: docs/observability.md#nodenotready

      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="tribunal"}[30m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} keeps restarting."
          runbook: docs/observability.md#noderestarting

      - alert: LedgerFailing
        expr: rate(tribunal_ledger_errors_total[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The ledger does not answer {{ $labels.instance }}."
          runbook: docs/observability.md#ledgerfailing

      - alert: EtcdFilling
        expr: etcd_mvcc_db_total_size_in_bytes{job="tribunal-etcd"} / etcd_server_quota_backend_bytes > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The etcd at {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its quota."
          runbook: docs/observability.md#etcdfilling

      - alert: StoreFailing
        expr: rate(tribunal_store_errors_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The store is failing {{ $labels.instance }}."
          runbook: docs/observability.md#storefailing

      - alert: DiskFailing
        expr: >-
          increase(tribunal_disk_errors_total[30m]) > 0
            or (tribunal_disk_errors_total > 0 unless last_over_time(tribunal_disk_errors_total[1d] offset 30m))
            or (tribunal_disk_errors_total > 0 and on (instance) time() - process_start_time_seconds < 30 * 60)
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or broken."
          runbook: docs/observability.md#diskfailing

      - alert: QuotaExceeded
        expr: >-
          increase(tribunal_quota_breaches_total[15m]) > 0
            or (tribunal_quota_breaches_total > 0 unless last_over_time(tribunal_quota_breaches_total[1d] offset 15m))
            or (tribunal_quota_breaches_total > 0 and on (instance) time() - process_start_time_seconds < 15 * 60)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.member }}{{ $labels.token }} has exceeded its quota of {{ $labels.resource }} at {{ $labels.instance }}."
          runbook: docs/observability.md#quotaexceeded

      - alert: NewIdsNearLimit
        expr: tribunal_new_ids / (tribunal_new_ids_limit > 0) >= 0.75
        labels: {severity: ticket}
        annotations:
          summary: "The bank has used {{ $value | humanizePercentage }} of this month's new IDs at {{ $labels.instance }}."
          runbook: docs/observability.md#newidsnearlimit

      - alert: ChartersDiffer
        expr: count(count by (charter) (tribunal_node_info)) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The nodes run under different charters."
          runbook: docs/observability.md#chartersdiffer

      - alert: CertificateExpiring
        expr: tribunal_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within two weeks."
          runbook: docs/observability.md#certificateexpiring
