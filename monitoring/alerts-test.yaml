# Run with: promtool test rules alerts-test.yaml
# The cluster is sound for 15 minutes, and then breaks in every way at once.
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="harbor-watch"}', values: 1x30 0x40}
      - {series: 'harborwatch_sessions_unchecked', values: 0x30 1x40}
      - {series: 'harborwatch_controller_leader', values: 1x30 0x40}
      - {series: 'harborwatch_node_up{node="2"}', values: 1x30 0x40}
      - {series: 'harborwatch_node_waiting{node="2"}', values: 0x30 1x40}
      - {series: 'harborwatch_node_clock_offset_seconds{node="2"}', values: 0.1x30 -4x40}
      - {series: 'harborwatch_quarantined_files{instance="a"}', values: 0x30 1x40}
      - {series: 'harborwatch_shard_worker{shard="0"}', values: 2x30 0x40}
      - {series: 'harborwatch_shard_epoch{shard="0"}', values: 1x30 2+1x40}
      - {series: 'harborwatch_shard_tracks{shard="0"}', values: 1000x71}
      - {series: 'harborwatch_shard_tracks{shard="1"}', values: 1000x30 640000x40}
      - {series: 'harborwatch_shard_replicas_missing{shard="0"}', values: 0x30 1x40}
      - {series: 'harborwatch_ingest_requests_total{status="503",instance="a"}', values: 0x30 1+1x40}
      - {series: 'harborwatch_observations_total{verdict="saved"}', values: 0+1000x71}
      - {series: 'harborwatch_observations_total{verdict="late"}', values: 0+1x30 100+100x40}
      - {series: 'harborwatch_observations_total{verdict="overload"}', values: 0x30 1+1x40}
      - {series: 'harborwatch_shard_thinned_areas{shard="0"}', values: 0x30 3x40}
      - {series: 'harborwatch_shard_closed_areas{shard="0"}', values: 0x30 3x40}
      - {series: 'harborwatch_save_seconds_bucket{le="2.0"}', values: 0+100x30 3090+90x40}
      - {series: 'harborwatch_save_seconds_bucket{le="3.0"}', values: 0+100x71}
      - {series: 'harborwatch_save_seconds_bucket{le="+Inf"}', values: 0+100x71}
      - {series: 'harborwatch_version_regressions_total', values: 0x60 1x10}
      - {series: 'harborwatch_epoch_regressions_total', values: 0x60 1x10}
      - {series: 'harborwatch_slow_merges_total', values: 0x30 500+500x40}
      - {series: 'harborwatch_sensor_fault{sensor="radar",fault="silent"}', values: _x31 1x40}
      - {series: 'harborwatch_sensor_fault{sensor="radar",fault="delayed"}', values: _x31 1x40}
      - {series: 'harborwatch_sensor_fault{sensor="radar",fault="bias_changed"}', values: _x31 1x40}
      - {series: 'harborwatch_feed_missing{feed="cape"}', values: 0x30 1x40}
      - {series: 'harborwatch_feed_source_fault{feed="pier",source="-",fault="silent"}', values: _x31 1x40}
      - {series: 'harborwatch_client_tls_seconds_left{instance="a"}', values: 2e6x30 1e6x40}
      - {series: 'harborwatch_disk_size_bytes{instance="a"}', values: 1e11x71}
      - {series: 'harborwatch_disk_free_bytes{instance="a"}', values: 5e10x30 5e9x40}
      - {series: 'harborwatch_observations_lifetime_seconds', values: 10000x30 5000x40}
      - {series: 'harborwatch_webhook_lag_seconds', values: 35x30 65+30x40}
      - {series: 'harborwatch_backup_age_seconds', values: 3600x30 100000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="ShardLacksReplicas"}', value: 1}
          - {labels: '{alertname="ReplicaNeedsAttention"}', value: 1}
          - {labels: '{alertname="TrackerFailed"}', value: 1}
          - {labels: '{alertname="OutcomesUnknown"}', value: 1}
          - {labels: '{alertname="VersionWentBack"}', value: 1}
          - {labels: '{alertname="ShardHasNoWorker"}', value: 1}
          - {labels: '{alertname="PictureSlow"}', value: 1}
          - {labels: '{alertname="ObservationsShed"}', value: 1}
          - {labels: '{alertname="PictureThinned"}', value: 1}
          - {labels: '{alertname="WaterClosed"}', value: 1}
          - {labels: '{alertname="WorkerFull"}', value: 1}
          - {labels: '{alertname="ObservationsMistimed"}', value: 1}
          - {labels: '{alertname="ClocksDisagree"}', value: 1}
          - {labels: '{alertname="DuplicatesLinger"}', value: 1}
          - {labels: '{alertname="ReplacedWorkerPublished"}', value: 1}
          - {labels: '{alertname="WorkersFlap"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="ControllerDown"}', value: 1}
          - {labels: '{alertname="SessionsUnchecked"}', value: 1}
          - {labels: '{alertname="ClusterUnreachable"}', value: 1}
          - {labels: '{alertname="CertificateExpiring"}', value: 1}
          - {labels: '{alertname="DiskLow"}', value: 1}
          - {labels: '{alertname="HistoryShort"}', value: 1}
          - {labels: '{alertname="WebhookFailing"}', value: 1}
          - {labels: '{alertname="BackupOverdue"}', value: 1}
          - {labels: '{alertname="BackupFallsBehind"}', value: 1}
          - {labels: '{alertname="SensorSilent"}', value: 1}
          - {labels: '{alertname="FeedMissing"}', value: 1}
          - {labels: '{alertname="FeedSourceFailing"}', value: 1}
          - {labels: '{alertname="SensorDelayed"}', value: 1}
          - {labels: '{alertname="SensorBiasChanged"}', value: 1}
  # Node 1 is cut off, and hears only itself.
  - interval: 30s
    input_series:
      - {series: 'harborwatch_node_up{node="1",instance="a"}', values: 1x10}
      - {series: 'harborwatch_node_up{node="1",instance="b"}', values: 0x10}
      - {series: 'harborwatch_node_up{node="1",instance="c"}', values: 0x10}
      - {series: 'harborwatch_node_up{node="2",instance="a"}', values: 0x10}
      - {series: 'harborwatch_node_up{node="2",instance="b"}', values: 1x10}
      - {series: 'harborwatch_node_up{node="2",instance="c"}', values: 1x10}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="NodeDown",alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{node="1"}', value: 1}
