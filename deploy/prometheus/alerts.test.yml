# `promtool test rules alerts.test.yml`. Each story is calm for four intervals, with nothing even pending
# at their end, and then goes wrong. Its alert must be firing at the twenty-fifth.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal", role="gateway", instance="a"}', values: 1x40}
      - {series: 'tribunal_ready{job="tribunal", role="gateway", instance="a"}', values: 1x4 0x35}
      - {series: 'up{job="tribunal", role="gateway", instance="b"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NoGatewayReady"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NoGatewayReady"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_embedders_up{member="telecom", instance="a"}', values: 2x4 0x35}
      - {series: 'tribunal_embedders_up{member="telecom", instance="b"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="MemberUnreachable"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="MemberUnreachable"})
        exp_samples: [{labels: '{alertstate="firing", member="telecom"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_request_seconds_bucket{le="0.15"}', values: 0+1000x4 4980+980x35}
      - {series: 'tribunal_request_seconds_count', values: 0+1000x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="AnswersLate"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="AnswersLate"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_refusals_total{reason="overload"}', values: 0x4 50+50x35}
      - {series: 'tribunal_refusals_total{reason="unknown_customer"}', values: 0+100x40}
      - {series: 'tribunal_answers_total', values: 0+1000x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="AnswersRefused"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="AnswersRefused"})
        exp_samples: [{labels: '{alertstate="firing", reason="overload"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_tally_total{mark="silent", member="payroll"}', values: 0x4 50+50x35}
      - {series: 'tribunal_tally_total{mark="silent", member="bank"}', values: 0+1x40}
      - {series: 'tribunal_answers_total', values: 0+1000x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="MemberOftenMissing"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="MemberOftenMissing"})
        exp_samples: [{labels: '{alertstate="firing", member="payroll"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_update_wait_seconds{member="payroll", instance="a"}', values: 0x4 60+60x35}
      - {series: 'tribunal_update_wait_seconds{member="payroll", instance="b"}', values: 0x40}
      - {series: 'tribunal_update_wait_seconds{member="bank", instance="a"}', values: 0.3x40}
      - {series: 'tribunal_ready{instance="a"}', values: 1x40}
      - {series: 'tribunal_ready{instance="b"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="UpdatesLate"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="UpdatesLate"})
        exp_samples: [{labels: '{alertstate="firing", member="payroll"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_revision{instance="a"}', values: 0+100x4 400x35}
      - {series: 'tribunal_revisions_behind{instance="a"}', values: 0x4 100+100x35}
      - {series: 'tribunal_revision{instance="b"}', values: 0+100x40}
      - {series: 'tribunal_revisions_behind{instance="b"}', values: 0 1x39}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="GatewayBehind"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="GatewayBehind"})
        exp_samples: [{labels: '{alertstate="firing", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_decision_own_copy{instance="a"}', values: 1x4 0x10}
      - {series: 'tribunal_decision_one_site{instance="b"}', values: 0x4 1x10}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="DecisionLogExposed"}', exp_samples: []}
      - eval_time: 12m
        expr: sum by (alertstate) (ALERTS{alertname="DecisionLogExposed"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 2}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_decision_files_damaged_total', values: 0x4 100x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="DecisionLogDamaged"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="DecisionLogDamaged"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal", role="coordinator"}', values: 1x40}
      - {series: 'tribunal_coordinator_leading{job="tribunal", role="coordinator"}', values: 1x4 0x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NoLeader"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NoLeader"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_coordinator_waiting_for{member="telecom"}', values: 0x4 1x35}
      - {series: 'tribunal_coordinator_waiting_for{member="bank"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="TrainingPaused"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="TrainingPaused"})
        exp_samples: [{labels: '{alertstate="firing", member="telecom"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_coordinator_halted', values: 0x4 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="TrainingHalted"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="TrainingHalted"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_candidate_rejected', values: 0x4 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="CandidateRejected"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="CandidateRejected"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 2h
    input_series:
      - {series: 'tribunal_last_publication_timestamp_seconds{instance="leader"}', values: 1x40}
      - {series: 'tribunal_last_publication_timestamp_seconds{instance="standby"}', values: 0x40}
      # A nightly schedule, which is amended to a weekly one after 60 hours.
      - {series: 'tribunal_version_max_age_seconds{instance="leader"}', values: 129600x30 907200x9}
    promql_expr_test:
      - {eval_time: 8h, expr: 'ALERTS{alertname="VersionOld"}', exp_samples: []}
      - {eval_time: 70h, expr: 'ALERTS{alertname="VersionOld"}', exp_samples: []}
      - eval_time: 50h
        expr: sum without (alertname, severity) (ALERTS{alertname="VersionOld"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_coordinator_stale_ledger', values: 0x4 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="LedgerStale"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="LedgerStale"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal"}', values: 1x4 0x35}
      - {series: 'up{job="another"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NodeDown"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NodeDown"})
        exp_samples: [{labels: '{alertstate="firing", job="tribunal"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_ready', values: 1x4 0x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NodeNotReady"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NodeNotReady"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tribunal"}', values: 1x3 2+1x36}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NodeRestarting"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NodeRestarting"})
        exp_samples: [{labels: '{alertstate="firing", job="tribunal"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_ledger_errors_total', values: 0 1x3 2+5x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="LedgerFailing"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="LedgerFailing"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_store_errors_total', values: 0 1x3 2+5x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="StoreFailing"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="StoreFailing"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_disk_errors_total', values: 0x4 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="DiskFailing"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="DiskFailing"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_quota_breaches_total{member="telecom"}', values: 0x4 9x35}
      - {series: 'tribunal_quota_breaches_total{member="insurer"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="QuotaExceeded"}', exp_samples: []}
      - eval_time: 10m
        expr: sum without (alertname, severity) (ALERTS{alertname="QuotaExceeded"})
        exp_samples: [{labels: '{alertstate="firing", member="telecom"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_node_info{instance="a", charter="1"}', values: 1x40}
      - {series: 'tribunal_node_info{instance="b", charter="1"}', values: 1x4 stale}
      - {series: 'tribunal_node_info{instance="b", charter="2"}', values: _x5 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="ChartersDiffer"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="ChartersDiffer"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_certificate_expiry_timestamp_seconds', values: 1209900x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="CertificateExpiring"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="CertificateExpiring"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_delay_seconds{instance="a", cause="disk"}', values: 0.001x4 0.04x35}
      - {series: 'tribunal_slow{instance="a", cause="disk"}', values: 0x4 1x35}
      - {series: 'tribunal_delay_seconds{instance="a", cause="store"}', values: 0.05x40}
      - {series: 'tribunal_slow{instance="a", cause="store"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NodeSlow"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NodeSlow"})
        exp_samples: [{labels: '{alertstate="firing", cause="disk", instance="a"}', value: 1}]

  # Pods that vanish, and pods that are new.
  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal", role="gateway", instance="a"}', values: 1x4 stale}
      - {series: 'tribunal_ready{role="gateway", instance="a"}', values: 1x4 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NoGatewayReady"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NoGatewayReady"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal", role="coordinator", instance="a"}', values: 1x4 stale}
      - {series: 'tribunal_coordinator_leading{instance="a"}', values: 1x4 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NoLeader"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NoLeader"})
        exp_samples: [{labels: '{alertstate="firing"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{job="tribunal", role="embedder", instance="a"}', values: 1x4 stale}
      - {series: 'up{job="tribunal", role="trainer", instance="b"}', values: 1x4 stale}
      - {series: 'up{job="tribunal", role="trainer", instance="c"}', values: _x5 1x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="RoleGone"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="RoleGone"})
        exp_samples: [{labels: '{alertstate="firing", role="embedder"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_node_info{role="embedder", member="bank", node="gone", instance="a"}', values: 1x4 stale}
      - {series: 'tribunal_node_info{role="embedder", member="bank", node="moved", instance="b"}', values: 1x4 stale}
      - {series: 'tribunal_node_info{role="embedder", member="bank", node="moved", instance="c"}', values: _x5 1x35}
      - {series: 'tribunal_node_info{role="embedder", member="bank", node="down", instance="d"}', values: 1x4 stale}
      - {series: 'up{job="tribunal", role="embedder", instance="d"}', values: 1x4 0x35}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NodeGone"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NodeGone"})
        exp_samples: [{labels: '{alertstate="firing", role="embedder", member="bank", node="gone"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_decision_files_damaged_total{instance="a"}', values: _x10 1x30}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="DecisionLogDamaged"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="DecisionLogDamaged"})
        exp_samples: [{labels: '{alertstate="firing", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_disk_errors_total{instance="a"}', values: _x10 1x30}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="DiskFailing"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="DiskFailing"})
        exp_samples: [{labels: '{alertstate="firing", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_quota_breaches_total{instance="a"}', values: _x15 1x25}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="QuotaExceeded"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="QuotaExceeded"})
        exp_samples: [{labels: '{alertstate="firing", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="tribunal-etcd"}', values: 40x4 60x35}
      - {series: 'etcd_server_quota_backend_bytes{job="tribunal-etcd"}', values: 100x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="EtcdFilling"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="EtcdFilling"})
        exp_samples: [{labels: '{alertstate="firing", job="tribunal-etcd"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'tribunal_new_ids{instance="a"}', values: 70x4 80x35}
      - {series: 'tribunal_new_ids_limit{instance="a"}', values: 100x40}
      - {series: 'tribunal_new_ids{instance="unlimited"}', values: 80x40}
      - {series: 'tribunal_new_ids_limit{instance="unlimited"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NewIdsNearLimit"}', exp_samples: []}
      - eval_time: 25m
        expr: sum without (alertname, severity) (ALERTS{alertname="NewIdsNearLimit"})
        exp_samples: [{labels: '{alertstate="firing", instance="a"}', value: 1}]

  # Old damage is no news, until a new process finds as much again. A member other than the bank hears nothing of its roles.
  - interval: 1m
    input_series:
      - {series: 'tribunal_decision_files_damaged_total{instance="a"}', values: 1x90}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x59 3600x30}
      - {series: 'up{job="tribunal", role="embedder", instance="b"}', values: 1x90}
    promql_expr_test:
      - {eval_time: 50m, expr: ALERTS, exp_samples: []}
      - {eval_time: 65m, expr: 'count by (alertname) (ALERTS)', exp_samples: [{labels: '{alertname="DecisionLogDamaged"}', value: 1}]}
