# One group for each promise. `critical` means that it is broken or in danger, and `warning` that it was
# kept at a price. The fabric's series move to another instance with each new leader, so `instance` is
# aggregated away before anything is compared over time.
groups:
  - name: tasuki-recordings
    rules:
      - record: deployment_reason:tasuki_packets_dropped:max
        expr: max by (deployment, tenant, reason) (tasuki_deployment_packets_dropped_total)
      - record: deployment:tasuki_register_losses:max
        expr: max by (deployment, tenant) (tasuki_deployment_register_losses_total)

  - name: acknowledged-deployments-survive
    rules:
      - alert: TasukiStoreIsBehind
        expr: max(tasuki_frozen) > 0
        labels: {severity: critical}
        annotations:
          summary: The switches have seen a later state than the store holds, so nothing may change.
      - alert: TasukiHasNoLeader
        expr: absent(tasuki_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No orchestrator leads. Packets still flow, but nothing is acknowledged or repaired.

  - name: one-version-for-each-packet
    rules:
      - alert: TasukiPacketsOutlivedTheirRoutes
        expr: increase(deployment_reason:tasuki_packets_dropped:max{reason="unknown_tag"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Packets met a switch that no longer had their version, and were dropped, not mixed.

  - name: limits-and-budget-hold
    rules:
      - alert: TasukiSwitchIsOverItsLimit
        expr: max by (resource) (tasuki_fullest_switch_ratio) > 1
        labels: {severity: critical}
        annotations:
          summary: A switch holds more {{ $labels.resource }} than its model has.
      - alert: TasukiMetadataIsOverBudget
        expr: >-
          max by (deployment, tenant) (tasuki_deployment_metadata_bytes) > scalar(max(tasuki_metadata_budget_bytes))
          or increase(deployment_reason:tasuki_packets_dropped:max{reason="over_budget"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.deployment }} adds more to its packets than the budget allows."

  - name: refused-or-applied-in-full
    rules:
      - alert: TasukiRolloutIsStuck
        expr: >-
          max by (deployment, tenant) (
            (time() - tasuki_deployment_acknowledged_timestamp_seconds > 300)
            and (tasuki_deployment_live_version < tasuki_deployment_version)
            and (tasuki_deployment_paused == 0)
          )
        labels: {severity: warning}
        annotations:
          summary: "`tasuki rollout status {{ $labels.deployment }}` says what it has waited 5 minutes for."

  - name: drops-only-without-a-path
    rules:
      - alert: TasukiFlowsHaveNoPath
        expr: >-
          max by (deployment, tenant) (tasuki_deployment_stranded_pairs) > 0
          or max by (deployment, tenant) (increase(deployment_reason:tasuki_packets_dropped:max{reason="no_path"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Some flows of {{ $labels.deployment }} have no path left. Their drops are counted.
      - alert: TasukiPacketsWereLost
        expr: increase(deployment_reason:tasuki_packets_dropped:max{reason=~"switch_failure|link_overload"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.deployment }} lost packets to {{ $labels.reason }}."
      - alert: TasukiRegisterWritesWereLost
        expr: increase(deployment:tasuki_register_losses:max[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A failure may have cost {{ $labels.deployment }} its latest register writes.
      - alert: TasukiMaintenanceIsBlocked
        expr: max by (maintenance) (tasuki_maintenance_blocked_switches) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some switches of {{ $labels.maintenance }} cannot be drained without dropping traffic.
