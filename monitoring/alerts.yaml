# Prometheus rules. Every node reports on the whole cluster, so an alert outlives the node that it is about.
# They expect the scrape job to be called harbor-watch.
groups:
  - name: nothing-lost-or-doubled
    rules:
      - alert: ShardLacksReplicas
        expr: min by (shard) (harborwatch_shard_replicas_missing) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Shard {{ $labels.shard }} has a replica on a node that is down.'
          action: Restart that node, or replace it. With three replicas, one more failure stops this shard.
      - alert: ReplicaNeedsAttention
        expr: max by (node) (harborwatch_node_waiting) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'A replica on node {{ $labels.node }} may not vote yet, is short of room, or cannot catch up.'
          action: Read the reason in `harbor-watch status`, and mend what it names. A missing peer should be started.
      - alert: TrackerFailed
        expr: harborwatch_quarantined_files > 0
        labels: {severity: critical}
        annotations:
          summary: 'A tracker on {{ $labels.instance }} failed on some input. Some tracks may have ended and begun again.'
          action: This is a bug. Report it with the node's log and the files in its quarantine/ folder, then move those away.
      - alert: OutcomesUnknown
        expr: sum by (instance) (rate(harborwatch_ingest_requests_total{status="503"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} cannot get observations committed.'
          action: Check its links to the other nodes. Senders must resend, and have 30 s to do it.

  - name: versions-increase
    rules:
      - alert: VersionWentBack
        expr: sum(increase(harborwatch_version_regressions_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: An update did not raise its track's version.
          action: This is a bug. Keep the nodes' logs and data folders, and report it.

  - name: in-the-picture-within-3s
    rules:
      - alert: ShardHasNoWorker
        expr: max by (shard) (harborwatch_shard_worker) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.shard }} has no worker, so its cells save nothing and are stale on the map.'
          action: Bring a majority of its replicas back. `harbor-watch status` names them.
      - alert: PictureSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(harborwatch_save_seconds_bucket[1m]))) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests take more than 2 s of the 3 s that are promised.
          action: Find the shard with the highest lag, and check its nodes' disks and CPU.
      - alert: ObservationsShed
        expr: >-
          sum(rate(harborwatch_observations_total{verdict=~"overload|full|expired"}[1m])) > 0
          or sum(rate(harborwatch_ingest_requests_total{status="429"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster is refusing observations for overload.
          action: Look for a runaway sensor on the health page. If the load is real, add nodes.
      - alert: PictureThinned
        expr: max by (shard) (harborwatch_shard_thinned_areas) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} is overloaded and skips scans, so its ships update more slowly.
          action: Look for a runaway sensor on the health page. If the load is real, add nodes.
      - alert: WaterClosed
        expr: max by (shard) (harborwatch_shard_closed_areas) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} is overloaded and refuses whole areas, whose ships may not be shown.
          action: The map marks the areas. Mute a runaway sensor, or add nodes.
      - alert: WorkerFull
        expr: max by (shard) (harborwatch_shard_tracks) >= 630000
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} is near its 700,000 tracks, beyond which new objects are refused.
          action: Mute a sensor that invents objects, move some of the shard's cells, or add nodes.
      - alert: ObservationsMistimed
        expr: >-
          sum(rate(harborwatch_observations_total{verdict=~"late|future"}[5m]))
          / sum(rate(harborwatch_observations_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of observations are late, or from the future.
          action: The health page names the sensors. Check their links and clocks.
      - alert: ClocksDisagree
        expr: abs(quantile by (node) (0.5, harborwatch_node_clock_offset_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The clock of node {{ $labels.node }} is over a second from the others.'
          action: Repair its time service. If a majority drifts, timely reports are refused.

  - name: one-track-an-object
    rules:
      # The cluster cannot see the truth. It can see duplicates that it found late.
      - alert: DuplicatesLinger
        expr: >-
          sum(increase(harborwatch_slow_merges_total[10m]))
          > 10 + 0.01 * sum(max by (shard) (harborwatch_shard_tracks))
        labels: {severity: warning}
        annotations:
          summary: Many tracks are merged only after they have been live for over 10 s.
          action: On the health page, look for a sensor with a large bias or clock offset.

  - name: replaced-workers-stay-silent
    rules:
      - alert: ReplacedWorkerPublished
        expr: sum(increase(harborwatch_epoch_regressions_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: A commit from an older epoch passed the fence.
          action: This is a bug. Keep the nodes' logs and data folders, and report it.
      - alert: WorkersFlap
        expr: max by (shard) (changes(harborwatch_shard_epoch[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: 'Shard {{ $labels.shard }} keeps changing its worker.'
          action: Check its nodes for a slow disk, lost packets or long pauses.

  - name: cluster
    rules:
      - alert: NodeDown
        expr: avg by (node) (harborwatch_node_up) <= 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Node {{ $labels.node }} is down, or cut off from the others.'
          action: Read its log, then restart or replace it.
      - alert: ControllerDown
        expr: max(harborwatch_controller_leader) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The controller has no leader. Cells cannot move and tokens cannot change. The picture is live if most nodes are up.
          action: Bring a majority of its replicas back. `harbor-watch status` names them.
      - alert: SessionsUnchecked
        expr: min(harborwatch_sessions_unchecked) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The sign-in provider gives no usable answer, so a person whom it has disabled stays signed in.
          action: Find `sessions-unchecked` in a node's log. For `invalid_client`, put the provider's setting again with the right secret.
      - alert: ClusterUnreachable
        expr: absent(up{job="harbor-watch"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node answers Prometheus.
          action: Check the nodes, then the token and authority in the scrape job.

  - name: storage
    rules:
      # At 2 GiB a node begins to cut its logs early.
      - alert: CertificateExpiring
        expr: harborwatch_client_tls_seconds_left < 14 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left.'
          action: Replace the files that `https` names. The node takes them within seconds, or logs `certificate-not-renewed`.
      - alert: DiskLow
        expr: harborwatch_disk_free_bytes < 0.1 * harborwatch_disk_size_bytes or harborwatch_disk_free_bytes < 3 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has only {{ $value | humanize1024 }}B of free disk.'
          action: Free or add disk, or lower `history_gib`. A majority of full disks refuses observations.
      - alert: HistoryShort
        expr: min(harborwatch_observations_lifetime_seconds) < 2 * 3600 unless on () harborwatch_archive_lag_seconds >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'At this load, observations are kept for only {{ $value | humanizeDuration }}.'
          action: Raise `history_gib`, with the disk for it, or add nodes.
      - alert: ArchiveFailing
        expr: harborwatch_archive_failing == 1 or harborwatch_archive_damaged_objects > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot keep the archive up to date, or has found a damaged object there.'
          action: Run `harbor-watch status` against that node. Mend the store before the nodes' disks fill.
      - alert: WebhookFailing
        expr: min(harborwatch_webhook_lag_seconds) > 90
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'A webhook has lacked some alerts for {{ $value | humanizeDuration }}.'
          action: Find it by `delivered_until` in `GET /v1/webhooks`. The nodes log why as `webhook-failed`.
      - alert: BackupOverdue
        expr: min(harborwatch_backup_age_seconds) > 26 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster has had no whole backup for over a day.
          action: Schedule `harbor-watch backup`, or read why its last run failed.
      - alert: BackupFallsBehind
        expr: min(harborwatch_backup_age_seconds < Inf) > 0.75 * min(harborwatch_observations_lifetime_seconds)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Observations will expire before they have been backed up.
          action: Run `harbor-watch backup` now, and more often.

  - name: sensors
    rules:
      - alert: SensorSilent
        expr: max by (sensor) (harborwatch_sensor_fault{fault="silent"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Sensor {{ $labels.sensor }} has been silent for longer than is usual for it.'
          action: Check its power and link. If it is gone for good, run `harbor-watch sensor forget`.
      - alert: FeedMissing
        expr: min by (feed) (harborwatch_feed_missing) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.feed }} has stopped, or cannot reach the cluster.'
          action: Check its machine and its log. If it is gone for good, run `harbor-watch sensor forget` with its name.
      - alert: FeedSourceFailing
        expr: max by (feed, source) (harborwatch_feed_source_fault) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The source {{ $labels.source }} of {{ $labels.feed }} gives nothing of use.'
          action: The console's Health page says whether it is disconnected, undecodable or silent. Check the receiver and its link.
      - alert: SensorDelayed
        expr: max by (sensor) (harborwatch_sensor_fault{fault="delayed"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Sensor {{ $labels.sensor }} reports over 10 s late.'
          action: Check its link and its clock.
      - alert: SensorBiasChanged
        expr: max by (sensor) (harborwatch_sensor_fault{fault="bias_changed"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Sensor {{ $labels.sensor }} has changed its range or bearing bias.'
          action: Check its alignment. If it spoils the picture, run `harbor-watch sensor mute`.
