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
