# One group for each promise, one for the parts, and one for limits that are near.
# `critical` means that a promise is broken or in danger,
# and `warning` that it was kept at a price. The fabric's series move to another instance with each new leader, so `instance` is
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
          action: Bring back the store's latest disks, or restore a backup and restart every machine.
      - alert: TasukiHasNoLeader
        expr: absent(tasuki_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No orchestrator leads. Packets still flow, but nothing is acknowledged or repaired.
          action: Check that two store members and one orchestrator run, and read logs/orchestrator-*.log.

  - name: one-version-for-each-packet
    rules:
      - alert: TasukiPacketsOutlivedTheirRoutes
        expr: increase(deployment_reason:tasuki_packets_dropped:max{reason="unknown_tag"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Packets met a switch that no longer had their version, and were dropped, not mixed.
          action: Look in `tasuki audit --all` for a switch that restarted or was cut off at that time.

  - name: limits-and-budget-hold
    rules:
      - alert: TasukiSwitchIsOverItsLimit
        expr: max by (resource) (tasuki_fullest_switch_ratio) > 1
        labels: {severity: critical}
        annotations:
          summary: A switch holds more {{ $labels.resource }} than its model has.
          action: This is a bug. Save `tasuki switches -o json` and the logs, and report it.
      - alert: TasukiMetadataIsOverBudget
        expr: >-
          max by (deployment, tenant) (tasuki_deployment_metadata_bytes) > scalar(max(tasuki_metadata_budget_bytes))
          or increase(deployment_reason:tasuki_packets_dropped:max{reason="over_budget"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.deployment }} adds more to its packets than the budget allows."
          action: This is a bug. Save `tasuki explain` of that deployment and the logs, and report it.

  - name: refused-or-applied-in-full
    rules:
      - alert: TasukiRolloutIsStuck
        expr: >-
          max by (deployment, tenant) (
            (time() - tasuki_deployment_acknowledged_timestamp_seconds > 60)
            and (tasuki_deployment_live_version < tasuki_deployment_version)
            and (tasuki_deployment_paused == 0)
            unless (tasuki_deployment_reachable_version == tasuki_deployment_version and on () tasuki_machine_down{state="silent"})
          )
        labels: {severity: warning}
        annotations:
          summary: An edit of {{ $labels.deployment }} was acknowledged a minute ago, and is not live.
          action: "`tasuki rollout status {{ $labels.deployment }}` says what it is waiting for."

  - name: drops-only-without-a-path
    rules:
      # TasukiMachineIsSilent stands for the tenants that have a rack on that machine.
      - alert: TasukiFlowsHaveNoPath
        expr: >-
          (
            max by (deployment, tenant) (tasuki_deployment_stranded_pairs) > 0
            or max by (deployment, tenant) (increase(deployment_reason:tasuki_packets_dropped:max{reason="no_path"}[1m])) > 0
          )
          unless on (deployment) (tasuki_deployment_unreachable_ports > 0 and on () tasuki_machine_down)
        labels: {severity: critical}
        annotations:
          summary: Some flows of {{ $labels.deployment }} have no path left. Their drops are counted.
          action: "`tasuki status {{ $labels.deployment }}` names the ports. Bring back or undrain a switch there."
      - alert: TasukiPacketsWereLost
        expr: increase(deployment_reason:tasuki_packets_dropped:max{reason=~"switch_failure|overtaken|link_overload"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.deployment }} lost packets to {{ $labels.reason }}."
          action: See which part failed in `tasuki audit --all`, or raise the deployment's `demand`.
      - alert: TasukiRegisterWritesWereLost
        expr: increase(deployment:tasuki_register_losses:max[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A failure may have cost {{ $labels.deployment }} its latest register writes.
          action: Tell the tenant, whose controller may have to write its state again.
      - alert: TasukiMaintenanceIsBlocked
        expr: max by (maintenance) (tasuki_maintenance_blocked_switches) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some switches of {{ $labels.maintenance }} cannot be drained without dropping traffic.
          action: "`tasuki drain --dry-run` on them says why. Make room, or drain with --allow-drops."

  - name: every-part-runs
    rules:
      # The parts of a machine that is down have the label `machine`, and raise no alert of their own.
      - alert: TasukiMachineIsSilent
        expr: max by (machine) (tasuki_machine_down{state="silent"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Nothing on machine {{ $labels.machine }} answers. Its racks have no path, and hold back live_version.
          action: "Bring it back. Or make sure that it is off, and run `tasuki machines off {{ $labels.machine }}`."
      - alert: TasukiMachineIsOff
        expr: max by (machine) (tasuki_machine_down{state="off"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Machine {{ $labels.machine }} is off. The cluster lacks its nodes and its part of the control plane.
          action: "Start it. Or run `tasuki machines drain {{ $labels.machine }}`, and then `tasuki cluster remove {{ $labels.machine }}`."
      - alert: TasukiStoreMemberIsDown
        expr: max by (name) (tasuki_part_down{role="store", machine=""}) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} is down. Without one more member, nothing can be acknowledged."
          action: "Read its log, and run `tasuki node start {{ $labels.name }}` on its machine. Add --wipe if its disk is bad."
      - alert: TasukiOrchestratorIsDown
        expr: max by (name) (tasuki_part_down{role="orchestrator", machine=""}) > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} is down. It cannot take over if the leader fails."
          action: "Read its log, and run `tasuki node start {{ $labels.name }}` on its machine."
      - alert: TasukiControllerIsDown
        expr: max by (name) (tasuki_part_down{role="controller", machine=""}) > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} is down. The other controllers have its switches."
          action: "Read its log, and run `tasuki node start {{ $labels.name }}` on its machine."
      - alert: TasukiSwitchIsDown
        expr: max by (name) (tasuki_part_down{role="switch", machine=""}) > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} is down. Traffic goes around it."
          action: "Start it again, or `tasuki drain {{ $labels.name }}` if it will be away for long."
      - alert: TasukiEndpointIsDown
        expr: max by (name) (tasuki_part_down{role="endpoint", machine=""}) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} is down. Its hosts can neither send nor receive."
          action: "Read its log, and run `tasuki node start {{ $labels.name }}` on its machine."
      - alert: TasukiCopyIsLost
        expr: max by (deployment, tenant) (tasuki_deployment_lost_copies) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.deployment }} has lacked a copy for a minute, so one more failure may stop it."
          action: "`tasuki status {{ $labels.deployment }}` names the switch. Bring it back, or make room elsewhere."
      - alert: TasukiDeploymentIsDown
        expr: max by (deployment, tenant) (tasuki_deployment_down) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.deployment }} has carried no traffic for two minutes."
          action: "`tasuki status {{ $labels.deployment }}` says why."
      - alert: TasukiDeploymentIsDegraded
        # Lost copies and stranded flows have alerts of their own.
        expr: >-
          max by (deployment, tenant) (tasuki_deployment_degraded) > 0
          unless on (deployment) (tasuki_deployment_lost_copies > 0 or tasuki_deployment_stranded_pairs > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.deployment }} is one failure from an outage, or overloads a link."
          action: "`tasuki status {{ $labels.deployment }}` names the switches. End a maintenance there, or add room."
      - alert: TasukiCertificateEndsSoon
        expr: tasuki_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: A certificate of {{ $labels.instance }} ends within 30 days. Its peers will then refuse it.
          action: Rotate the certificates, as docs/operating/access.md describes.

  - name: limits-that-are-near
    rules:
      - alert: TasukiMetadataIsNearBudget
        expr: >-
          max by (deployment, tenant) (tasuki_deployment_metadata_bytes / tasuki_deployment_budget_bytes) > 0.8
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.deployment }} uses over 80% of its budget of bytes. An edit that passes it is refused."
          action: "`tasuki explain {{ $labels.deployment }}` says which carried values to remove first."
      - alert: TasukiFabricIsFilling
        expr: max by (resource) (tasuki_fabric_charged_ratio) > 0.8
        labels: {severity: warning}
        annotations:
          summary: Deployments have over 80% of the {{ $labels.resource }} that the fabric can give them.
          action: "`tasuki capacity` says who has them, and what still fits. Add switches with `tasuki fabric apply`."
      - alert: TasukiPlacementIsSlow
        expr: max(max_over_time(tasuki_undecided_version_seconds[5m])) > 15
        labels: {severity: warning}
        annotations:
          summary: A version has waited over 15 s to be acknowledged or refused.
          action: "`tasuki rollout status NAME` gives an edit's phases. `tasuki capacity` says whether room is short."
      - alert: TasukiLinkIsFull
        expr: max by (from, to) (tasuki_link_reserved_ratio) > 0.9
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: Over 90% of the link from {{ $labels.from }} to {{ $labels.to }} is reserved.
          action: Add capacity beside it with `tasuki fabric apply`, or drains and edits there will be refused.
      - alert: TasukiLinkIsBusy
        expr: max by (from, to) (tasuki_link_measured_ratio) > 0.8
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The link from {{ $labels.from }} to {{ $labels.to }} carries over 80% of its capacity.
          action: Compare its loads in `tasuki links`. If less is reserved, raise the `demand` of those who use it.
