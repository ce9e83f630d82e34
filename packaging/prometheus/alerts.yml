# Alert rules for the scrape job `coreset`, which lists every coordinator. See docs/operations.md.
groups:
  - name: coreset
    rules:
      - alert: CoresetNoLeader
        expr: absent(coreset_is_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No coordinator leads; /v1/health has the cause." }
      - alert: CoresetCoordinatorDown
        expr: up{job="coreset"} == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Coordinator {{ $labels.instance }} cannot be scraped." }
      - alert: CoresetJobStoreDown
        expr: coreset_job_store_up == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The job store is unreachable or full; /v1/health has the cause." }
      - alert: CoresetJobsLost
        expr: coreset_lost_jobs > 0
        labels: { severity: critical }
        annotations: { summary: "The job store has lost {{ $value }} jobs; restore a newer backup, or delete them." }
      - alert: CoresetCatalogCannotCommit
        expr: coreset_catalog_log_can_commit == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Ingests and new jobs wait for the catalog log; `coreset nodes` has the cause." }
      - alert: CoresetCatalogCannotRecover
        expr: coreset_catalog_log_can_recover == 0 and coreset_catalog_log_can_commit == 1
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Too few catalog replicas answer for a takeover; do not restart the leader." }
      - alert: CoresetCatalogReplicaBehind
        expr: coreset_catalog_replica_current == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The catalog replica at {{ $labels.role }} {{ $labels.node }} fails or lags." }
      - alert: CoresetNodeDown
        # The sites of a region without a relay cannot be probed.
        expr: >-
          coreset_node_up{role="relay"} == 0
          or (coreset_node_up{role="site"} == 0 and on (region) coreset_node_up{role="relay"} == 1)
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Node {{ $labels.node }} does not answer; `coreset nodes` has the cause." }
      - alert: CoresetCopiesMissing
        expr: coreset_dataset_missing_copies > 0
        # Each night's new partitions lack their copies for a while.
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Dataset {{ $labels.dataset }} lacks {{ $value }} copies; see `coreset dataset show`." }
      - alert: CoresetConfigurationDiffers
        expr: sum(coreset_node_configuration_differs{role="relay"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} relays run with another list of nodes than the leader." }
      - alert: CoresetCertificateExpiresSoon
        expr: >-
          min(coreset_node_certificate_expiry_timestamp_seconds or coreset_certificate_expiry_timestamp_seconds)
          - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "A certificate expires in {{ $value | humanizeDuration }}." }
      - alert: CoresetJobBlocked
        expr: coreset_blocked_jobs > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: A job is waiting for a node or the job store. }
      - alert: CoresetJobFailed
        expr: increase(coreset_finished_jobs_total{state=~"refused|failed"}[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A job ended as {{ $labels.state }} in the last hour." }
      - alert: CoresetDatasetNotClustered
        expr: >-
          time() - max by (dataset) (coreset_dataset_last_success_timestamp_seconds) > 26 * 3600
          and max by (dataset) (coreset_site_last_ingest_timestamp_seconds)
          > max by (dataset) (coreset_dataset_last_success_timestamp_seconds)
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Dataset {{ $labels.dataset }} has new rows, but no done job for over a day." }
