# Prometheus alert rules for a scrape job named regionsql. docs/monitoring.md defines the metrics.
groups:
  - name: regionsql
    rules:
      - alert: RegionsqlNodeDown
        expr: up{job="regionsql"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} serves no metrics"
      - alert: RegionsqlNodeNotReady
        expr: regionsql_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /health/ready gives the reason"
      - alert: RegionsqlGroupUnavailable
        expr: max by (group) (regionsql_problem_info{kind="group_unavailable"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Some nodes reach no leader of group {{ $labels.group }}"
      - alert: RegionsqlGroupUnderReplicated
        expr: max by (group, node, region) (regionsql_problem_info{kind="group_under_replicated"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} lacks the vote of node {{ $labels.node }} ({{ $labels.region }})"
      - alert: RegionsqlExportStalled
        expr: max(regionsql_problems{kind="export_stalled"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A region's logs do not reach their witnesses; regionsql node status names it"
      - alert: RegionsqlArchiveStalled
        expr: max(regionsql_problems{kind="archive_stalled"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive lags by over a minute; regionsql archive status has its last error"
      - alert: RegionsqlFeedNearQuota
        expr: max(regionsql_problems{kind="feed_near_quota"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replication slot or the archive has used half of its quota; regionsql node status names it"
      - alert: RegionsqlFeedInvalidated
        expr: max(regionsql_problems{kind="feed_invalidated"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "A replication slot or the archive has lost changes; regionsql node status names it"
      - alert: RegionsqlGroupUnrecoverable
        expr: regionsql_problems{kind="group_unrecoverable"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups that {{ $labels.instance }} leads would not survive the loss of their region"
      - alert: RegionsqlNodeFaulty
        expr: max by (kind, node, region) (regionsql_problem_info{kind=~"clock_untrusted|disk_stalled|disk_full"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} ({{ $labels.region }}) reports {{ $labels.kind }}"
      - alert: RegionsqlNodeDegraded
        expr: max by (kind, node, region) (regionsql_problem_info{kind=~"network_slow|vote_withheld|clock_unsynchronized"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} ({{ $labels.region }}) reports {{ $labels.kind }}"
      - alert: RegionsqlNodeUnreachable
        expr: max by (node, region) (regionsql_problem_info{kind="node_unreachable"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Some nodes cannot reach node {{ $labels.node }} ({{ $labels.region }})"
      - alert: RegionsqlLinkDown
        expr: max by (region) (regionsql_problem_info{kind="link_down"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A link of {{ $labels.region }} is down, and its traffic is relayed"
      - alert: RegionsqlDiskNearReserve
        expr: regionsql_disk_free_bytes < 2 * regionsql_disk_reserved_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is close to refusing writes"
      - alert: RegionsqlDiskFilling
        expr: predict_linear(regionsql_disk_free_bytes[6h], 86400) < regionsql_disk_reserved_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will refuse writes within a day"
      - alert: RegionsqlLockWaits
        expr: regionsql_lock_waiters > 100
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} requests wait for locks in group {{ $labels.group }}; see pg_locks"
      - alert: RegionsqlRecoveredPanic
        expr: increase(regionsql_recovered_panics_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A bug has failed a statement or a task on {{ $labels.instance }}; its log has the stack"
      - alert: RegionsqlCertificateExpiring
        expr: regionsql_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
