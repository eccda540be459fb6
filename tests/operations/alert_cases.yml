# Cases for `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 5m
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_metadata_up{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_ready{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_merging{job="sparsefed", instance="a"}', values: 1x480}
      - {series: 'sparsefed_version{job="sparsefed", instance="a"}', values: 0+1x480}
      - {series: 'sparsefed_aborted_rounds_total{job="sparsefed", instance="a"}', values: 0+1x480}
      - {series: 'sparsefed_paused{job="sparsefed", instance="a"}', values: 0x480}
      - {series: 'sparsefed_cohort_size{job="sparsefed", instance="a"}', values: 50x480}
      - {series: 'sparsefed_node_disk_free_bytes{job="sparsefed", node="a"}', values: 9e9x480}
      - {series: 'sparsefed_node_clock_offset_seconds{job="sparsefed", node="a"}', values: 1x480}
      - {series: 'sparsefed_error_ratio{job="sparsefed", tier="128"}', values: 0.8x480}
      - {series: 'sparsefed_model_worse_than_regression{job="sparsefed"}', values: 0x480}
      - {series: 'sparsefed_last_good_version{job="sparsefed"}', values: 5x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="quarantined"}', values: 1x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="active"}', values: 85x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="silent"}', values: 15x480}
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
      - {series: 'sparsefed_merging{job="sparsefed", instance="b"}', values: 1x480}
      - {series: 'sparsefed_version{job="sparsefed", instance="b"}', values: 7x480}
      - {series: 'sparsefed_aborted_rounds_total{job="sparsefed", instance="b"}', values: 0+1x480}
      - {series: 'sparsefed_paused{job="sparsefed", instance="b"}', values: 0x480}
      - {series: 'sparsefed_cohort_size{job="sparsefed", instance="b"}', values: 50x480}
      - {series: 'sparsefed_node_disk_free_bytes{job="sparsefed", node="a"}', values: 1e9x480}
      - {series: 'sparsefed_node_clock_offset_seconds{job="sparsefed", node="a"}', values: -60x480}
      - {series: 'sparsefed_error_ratio{job="sparsefed", tier="128"}', values: 1.1x480}
      - {series: 'sparsefed_model_worse_than_regression{job="sparsefed"}', values: 1x480}
      - {series: 'sparsefed_last_good_version{job="sparsefed"}', values: 5x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="quarantined"}', values: 9x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="active"}', values: 50x480}
      - {series: 'sparsefed_devices{job="sparsefed", state="silent"}', values: 50x480}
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
          - {labels: '{alertname="SparsefedDiskLow"}', value: 1}
          - {labels: '{alertname="SparsefedClockSkew"}', value: 1}
          - {labels: '{alertname="SparsefedNoNewVersion"}', value: 1}
          - {labels: '{alertname="SparsefedModelWorseThanPersistence"}', value: 1}
          - {labels: '{alertname="SparsefedModelWorseThanRegression"}', value: 1}
          - {labels: '{alertname="SparsefedDevicesQuarantined"}', value: 1}
          - {labels: '{alertname="SparsefedDevicesSilent"}', value: 1}
          - {labels: '{alertname="SparsefedSecretReused"}', value: 1}
          - {labels: '{alertname="SparsefedCredentialsRejected"}', value: 1}
