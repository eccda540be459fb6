# docs/operations.md has a runbook entry for each alert. Every node exports the cluster-wide
# metrics, so the rules aggregate by job: use one job per cluster.
groups:
  # The nodes evaluate these conditions, with the same table as 'sparsefed status' and the dashboard.
  - name: sparsefed-health
    rules:
      - alert: SparsefedMergeStalled
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedMergeStalled"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A sealed version has not been published. {{ $labels.advice }}"

      # The range bridges the moments in which another cause prevails, while the stall lasts.
      - alert: SparsefedNoNewVersion
        expr: |
          max by (job, advice) (max_over_time(sparsefed_condition{alert="SparsefedNoNewVersion"}[15m]))
          and on (job) (
            sparsefed_condition{alert="SparsefedNoNewVersion"}
            or sparsefed_condition{condition=~"version_late|stalled_.+|devices_unknown|no_leader"}
          )
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Rounds keep ending without quorum. {{ $labels.advice }}"

      - alert: SparsefedModelWorseThanRegression
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedModelWorseThanRegression"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The model is worse than most devices' own regression. {{ $labels.advice }}"

      - alert: SparsefedModelWorseThanPersistence
        expr: max by (job, tier, advice) (sparsefed_condition{alert="SparsefedModelWorseThanPersistence"})
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "In the {{ $labels.tier }} MB tier, the model's error exceeds persistence's. {{ $labels.advice }}"

      - alert: SparsefedRolloutAborted
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedRolloutAborted"})
        labels: {severity: warning}
        annotations:
          summary: "Devices have found a candidate version worse than the one in use. {{ $labels.advice }}"

      - alert: SparsefedDevicesQuarantined
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedDevicesQuarantined"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Many devices are in quarantine. {{ $labels.advice }}"

      - alert: SparsefedDevicesSilent
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedDevicesSilent"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Many devices have missed their check-in. {{ $labels.advice }}"

      - alert: SparsefedDiskLow
        expr: max by (job, node, advice) (sparsefed_condition{alert="SparsefedDiskLow"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is low on disk space. {{ $labels.advice }}"

      - alert: SparsefedClockSkew
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedClockSkew"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node clocks differ. {{ $labels.advice }}"

      - alert: SparsefedBackupNeeded
        expr: max by (job, advice) (sparsefed_condition{alert="SparsefedBackupNeeded"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The last backup is missing, old, or from before a change of credentials or nodes. {{ $labels.advice }}"

      - alert: SparsefedNeedsAttention
        expr: max by (job, condition, advice) (sparsefed_condition{alert="SparsefedNeedsAttention"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster reports {{ $labels.condition }}. {{ $labels.advice }}"

  # These need the scrapes of all nodes, or a history.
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

      - alert: SparsefedRequestsFailing
        expr: |
          sum by (job) (rate(sparsefed_request_seconds_count{outcome="http_503"}[10m]))
          / sum by (job) (rate(sparsefed_request_seconds_count[10m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Gateways answer more than 5% of device requests with status 503.

  - name: sparsefed-credentials
    rules:
      # The second term covers a rejection before a node's first sample or during failed scrapes.
      - alert: SparsefedSecretReused
        expr: |
          sum by (job) (
            increase(sparsefed_rejected_credentials_total{reason="reused_secret"}[6h]) > 0
            or sparsefed_rejected_credentials_total{reason="reused_secret"}
              unless sparsefed_rejected_credentials_total == last_over_time(
                sparsefed_rejected_credentials_total{reason="reused_secret"}[14d] offset 6h
              )
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: An exchanged device secret was used again, so somebody has a copy of it.

      # The terms: the growth since the last sample that is an hour old, a count without such a
      # sample, and the growth on a node that is down or has a new disk.
      - alert: SparsefedCredentialsRejected
        expr: |
          sum by (job, reason) (
            sparsefed_rejected_credentials_total
              - last_over_time(sparsefed_rejected_credentials_total[14d] offset 1h) >= 0
            or sparsefed_rejected_credentials_total
              unless last_over_time(sparsefed_rejected_credentials_total[14d] offset 1h)
            or increase(sparsefed_rejected_credentials_total[1h])
          ) > 10
        labels: {severity: warning}
        annotations:
          summary: "More than 10 requests in an hour were rejected: {{ $labels.reason }}."
