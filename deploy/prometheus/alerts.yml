# docs/operations.md has a runbook entry for each alert. Every node exports the cluster-wide
# metrics, so the rules aggregate by job: use one job per cluster.
groups:
  - name: sparsefed-cluster
    rules:
      - alert: SparsefedUnavailable
        expr: |
          count by (job) (up{job=~"sparsefed.*"})
          unless max by (job) (sparsefed_metadata_up) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node can read metadata. Devices keep forecasting, but training has stopped.

      - alert: SparsefedNodeDown
        expr: up{job=~"sparsefed.*"} == 0 or sparsefed_ready == 0 or sparsefed_metadata_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or still recovering."

      - alert: SparsefedMergeStalled
        expr: |
          max by (job) (sparsefed_merging) == 1
          and max by (job) (changes(sparsefed_version[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A sealed version has not been published.

      - alert: SparsefedRequestsFailing
        expr: |
          sum by (job) (rate(sparsefed_request_seconds_count{outcome="http_503"}[10m]))
          / sum by (job) (rate(sparsefed_request_seconds_count[10m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Gateways answer more than 5% of device requests with status 503.

      - alert: SparsefedDiskLow
        expr: min by (job, node) (sparsefed_node_disk_free_bytes) < 5e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has less than 5 GB of free disk space."

      - alert: SparsefedClockSkew
        expr: min by (job) (max by (job, instance) (abs(sparsefed_node_clock_offset_seconds))) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node clocks differ by more than 10 seconds.

  - name: sparsefed-training
    rules:
      - alert: SparsefedNoNewVersion
        expr: |
          max by (job) (changes(sparsefed_version[6h])) == 0
          and max by (job) (increase(sparsefed_aborted_rounds_total[6h])) >= 3
          and max by (job) (sparsefed_paused) == 0
          and max by (job) (sparsefed_cohort_size) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Rounds keep ending without quorum.

      - alert: SparsefedModelWorseThanPersistence
        expr: min by (job, tier) (sparsefed_error_ratio) > 1
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "In the {{ $labels.tier }} MB tier, the model's error exceeds persistence's."

      - alert: SparsefedModelWorseThanRegression
        expr: |
          max by (job) (sparsefed_last_good_version)
          and max by (job) (sparsefed_model_worse_than_regression) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            The model is worse than most devices' own regression.
            The last good version is {{ $value | printf "%.0f" }}.

      - alert: SparsefedDevicesQuarantined
        expr: |
          sum by (job) (sparsefed_devices{state="quarantined"})
          / sum by (job) (sparsefed_devices{state=~"active|busy|silent|quarantined"}) > 0.02
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: More than 2% of the devices are in quarantine.

      - alert: SparsefedDevicesSilent
        expr: |
          sum by (job) (sparsefed_devices{state="silent"})
          / sum by (job) (sparsefed_devices{state=~"active|busy|silent"}) > 0.3
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: More than 30% of the devices have missed their check-in.

  - name: sparsefed-credentials
    rules:
      # The second term covers a gateway whose first sample already has the rejection.
      - alert: SparsefedSecretReused
        expr: |
          sum by (job) (
            increase(sparsefed_rejected_credentials_total{reason="reused_secret"}[6h]) > 0
            or sparsefed_rejected_credentials_total{reason="reused_secret"}
              unless sparsefed_rejected_credentials_total offset 6h
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: An exchanged device secret was used again, so somebody has a copy of it.

      - alert: SparsefedCredentialsRejected
        expr: sum by (job, reason) (increase(sparsefed_rejected_credentials_total[1h])) > 10
        labels: {severity: warning}
        annotations:
          summary: "More than 10 requests in an hour were rejected: {{ $labels.reason }}."
