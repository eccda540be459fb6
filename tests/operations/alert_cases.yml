# Cases for `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 5m
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", severity="notice"}', values: 1x480}
      - {series: 'sparsefed_metadata_up{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_ready{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_request_seconds_count{job="sparsefed", outcome="train"}', values: 0+99x480}
      - {series: 'sparsefed_rejected_credentials_total{job="sparsefed", reason="reused_secret"}', values: 0x480}
      - {series: 'sparsefed_rejected_credentials_total{job="sparsefed", reason="invalid_token"}', values: 0x450 2x29}
      - {series: 'sparsefed_request_seconds_count{job="sparsefed", outcome="http_503"}', values: 0+1x480}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 8h, exp_samples: []}

  - name: each failure raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="sparsefed", instance="a"}', values: 0x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedMergeStalled"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedNoNewVersion"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedModelWorseThanRegression"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedModelWorseThanPersistence", tier="128"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedRolloutAborted"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedDevicesQuarantined"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedDevicesSilent"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedBackupNeeded"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedDiskLow", node="a"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedClockSkew"}', values: 1x480}
      - {series: 'sparsefed_condition{job="sparsefed", alert="SparsefedNeedsAttention"}', values: 1x480}
      - {series: 'sparsefed_rejected_credentials_total{job="sparsefed", reason="reused_secret"}', values: _x460 1x20}
      - {series: 'sparsefed_rejected_credentials_total{job="sparsefed", reason="invalid_token"}', values: 0+1x480}
      - {series: 'sparsefed_request_seconds_count{job="sparsefed", outcome="http_503"}', values: 0+1x480}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8h
        exp_samples:
          - {labels: '{alertname="SparsefedUnavailable"}', value: 1}
          - {labels: '{alertname="SparsefedNodeDown"}', value: 1}
          - {labels: '{alertname="SparsefedMergeStalled"}', value: 1}
          - {labels: '{alertname="SparsefedRequestsFailing"}', value: 1}
          - {labels: '{alertname="SparsefedBackupNeeded"}', value: 1}
          - {labels: '{alertname="SparsefedDiskLow"}', value: 1}
          - {labels: '{alertname="SparsefedClockSkew"}', value: 1}
          - {labels: '{alertname="SparsefedNoNewVersion"}', value: 1}
          - {labels: '{alertname="SparsefedModelWorseThanPersistence"}', value: 1}
          - {labels: '{alertname="SparsefedModelWorseThanRegression"}', value: 1}
          - {labels: '{alertname="SparsefedRolloutAborted"}', value: 1}
          - {labels: '{alertname="SparsefedDevicesQuarantined"}', value: 1}
          - {labels: '{alertname="SparsefedDevicesSilent"}', value: 1}
          - {labels: '{alertname="SparsefedSecretReused"}', value: 1}
          - {labels: '{alertname="SparsefedCredentialsRejected"}', value: 1}
          - {labels: '{alertname="SparsefedNeedsAttention"}', value: 1}
      - expr: count by (node, tier) (ALERTS{node!=""} or ALERTS{tier!=""})
        eval_time: 8h
        exp_samples: [{labels: '{node="a"}', value: 1}, {labels: '{tier="128"}', value: 1}]

  - name: failed scrapes do not repeat the alert for a reused secret, and hide no new rejection
    interval: 5m
    input_series:
      - series: 'sparsefed_rejected_credentials_total{job="short", reason="reused_secret"}'
        values: 0x11 1x83 stale _x2 1x300
      - series: 'sparsefed_rejected_credentials_total{job="long", reason="reused_secret"}'
        values: 0x11 1x11 stale _x100 1x300
      - series: 'sparsefed_rejected_credentials_total{job="new", reason="reused_secret"}'
        values: 0x11 1x11 stale _x100 2x300
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SparsefedSecretReused"})
        eval_time: 14h6m
        exp_samples: [{labels: '{job="new"}', value: 1}]

  - name: a burst of rejections counts before the first sample and during failed scrapes, and only once
    interval: 5m
    input_series:
      - {series: 'sparsefed_rejected_credentials_total{job="first", reason="r"}', values: _x40 30x20}
      - {series: 'sparsefed_rejected_credentials_total{job="gap", reason="r"}', values: 5x9 stale _x30 35x20}
      - {series: 'sparsefed_rejected_credentials_total{job="old", reason="r"}', values: 30x9 stale _x30 31x20}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SparsefedCredentialsRejected"})
        eval_time: 3h40m
        exp_samples: [{labels: '{job="first"}', value: 1}, {labels: '{job="gap"}', value: 1}]
      - {expr: ALERTS, eval_time: 4h50m, exp_samples: []}

  - name: a stall raises its alert through a change of its cause, but not after its end
    interval: 1m
    input_series:
      - {series: 'sparsefed_condition{job="ended", alert="SparsefedNoNewVersion"}', values: 1x48 stale}
      - {series: 'sparsefed_condition{job="lasting", alert="SparsefedNoNewVersion"}', values: 1x28 stale _x9 1x40}
      - {series: 'sparsefed_condition{job="lasting", condition="version_late"}', values: _x29 1x9 stale}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 1h1m
        exp_samples: [{labels: '{job="lasting"}', value: 1}]
