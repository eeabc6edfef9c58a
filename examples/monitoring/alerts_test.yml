# promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 1m

tests:
  - name: a new leader reports old drops, and that is no news
    interval: 1m
    input_series:
      - series: tasuki_deployment_packets_dropped_total{instance="a", deployment="fw", reason="switch_failure"}
        values: 9 9 9 stale
      - series: tasuki_deployment_packets_dropped_total{instance="b", deployment="fw", reason="switch_failure"}
        values: _ _ _ 9 9 9 9 12 12
    alert_rule_test:
      - {eval_time: 6m, alertname: TasukiPacketsWereLost, exp_alerts: []}
      - eval_time: 8m
        alertname: TasukiPacketsWereLost
        exp_alerts:
          - exp_labels: {deployment: fw, reason: switch_failure, severity: warning}
            exp_annotations:
              summary: fw lost packets to switch_failure.
              action: See which part failed in `tasuki audit --all`, or raise the deployment's `demand`.

  - name: a rollout is stuck only if it is not paused
    interval: 1m
    input_series:
      - {series: 'tasuki_deployment_acknowledged_timestamp_seconds{deployment="fw"}', values: 0x10}
      - {series: 'tasuki_deployment_version{deployment="fw"}', values: 2x10}
      - {series: 'tasuki_deployment_live_version{deployment="fw"}', values: 1x10}
      - {series: 'tasuki_deployment_paused{deployment="fw"}', values: 1x7 0x2}
    alert_rule_test:
      - {eval_time: 7m, alertname: TasukiRolloutIsStuck, exp_alerts: []}
      - eval_time: 9m
        alertname: TasukiRolloutIsStuck
        exp_alerts:
          - exp_labels: {deployment: fw, severity: warning}
            exp_annotations:
              summary: An edit of fw was acknowledged a minute ago, and is not live.
              action: "`tasuki rollout status fw` says what it is waiting for."

  - name: a copy that is soon replaced is no alarm, and a certificate near its end is
    interval: 1m
    input_series:
      - {series: 'tasuki_deployment_lost_copies{deployment="fw"}', values: 0 1 0 1 1 1}
      - {series: 'tasuki_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592120x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TasukiCopyIsLost, exp_alerts: []}
      - {eval_time: 1m, alertname: TasukiCertificateEndsSoon, exp_alerts: []}
      - eval_time: 5m
        alertname: TasukiCopyIsLost
        exp_alerts:
          - exp_labels: {deployment: fw, severity: critical}
            exp_annotations:
              summary: fw has lacked a copy for a minute, so one more failure may stop it.
              action: "`tasuki status fw` names the switch. Bring it back, or make room elsewhere."
      - eval_time: 5m
        alertname: TasukiCertificateEndsSoon
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: A certificate of a ends within 30 days. Its peers will then refuse it.
              action: Rotate the certificates, as docs/operating/access.md describes.

  - name: one alert stands for a silent machine, its parts and its racks' flows
    interval: 1m
    input_series:
      - {series: 'tasuki_machine_down{machine="c", state="silent"}', values: 1x3}
      - {series: 'tasuki_part_down{role="switch", name="leaf-c1", machine="c"}', values: 1x3}
      - {series: 'tasuki_part_down{role="store", name="store-2", machine="c"}', values: 1x3}
      - {series: 'tasuki_deployment_stranded_pairs{deployment="fw"}', values: 5x3}
      - {series: 'tasuki_deployment_unreachable_ports{deployment="fw"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 2m, alertname: TasukiSwitchIsDown, exp_alerts: []}
      - {eval_time: 2m, alertname: TasukiStoreMemberIsDown, exp_alerts: []}
      - {eval_time: 2m, alertname: TasukiFlowsHaveNoPath, exp_alerts: []}
      - eval_time: 2m
        alertname: TasukiMachineIsSilent
        exp_alerts:
          - exp_labels: {machine: c, severity: critical}
            exp_annotations:
              summary: Nothing on machine c answers. Its racks have no path, and hold back live_version.
              action: "Bring it back. Or make sure that it is off, and run `tasuki machines off c`."

  - name: a deployment that is degraded or down raises one alert
    interval: 1m
    input_series:
      - {series: 'tasuki_deployment_degraded{deployment="fw"}', values: 1x3}
      - {series: 'tasuki_deployment_degraded{deployment="lb"}', values: 1x3}
      - {series: 'tasuki_deployment_lost_copies{deployment="lb"}', values: 1x3}
      - {series: 'tasuki_deployment_down{deployment="nat"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: TasukiDeploymentIsDown, exp_alerts: []}
      - eval_time: 2m
        alertname: TasukiDeploymentIsDegraded
        exp_alerts:
          - exp_labels: {deployment: fw, severity: warning}
            exp_annotations:
              summary: fw is one failure from an outage, or overloads a link.
              action: "`tasuki status fw` names the switches. End a maintenance there, or add room."
      - eval_time: 2m
        alertname: TasukiDeploymentIsDown
        exp_alerts:
          - exp_labels: {deployment: nat, severity: critical}
            exp_annotations:
              summary: nat has carried no traffic for two minutes.
              action: "`tasuki status nat` says why."

  - name: bytes are judged by each deployment's own budget
    interval: 1m
    input_series:
      - {series: 'tasuki_deployment_metadata_bytes{deployment="fw"}', values: 10 34 46}
      - {series: 'tasuki_deployment_budget_bytes{deployment="fw"}', values: 48x2}
      - {series: 'tasuki_deployment_metadata_bytes{deployment="lb"}', values: 10 10 10}
      - {series: 'tasuki_deployment_budget_bytes{deployment="lb"}', values: 48 48 12}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TasukiMetadataIsNearBudget"})', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TasukiMetadataIsNearBudget"})', eval_time: 2m, exp_samples: [{labels: '{}', value: 2}]}

  - name: a filling fabric, a slow placement that has ended, and a link that nobody has reserved
    interval: 1m
    input_series:
      - {series: 'tasuki_fabric_charged_ratio{resource="sram_blocks"}', values: 0.7 0.7 0.85 0.85}
      - {series: tasuki_undecided_version_seconds, values: 3 3 22 0}
      - {series: 'tasuki_link_measured_ratio{from="a", to="b"}', values: 0.1 0.1 0.9 0.9}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"Tasuki(Fabric|Placement|Link).*"})', eval_time: 1m, exp_samples: []}
      - expr: 'count(ALERTS{alertname=~"Tasuki(Fabric|Placement|Link).*", alertstate="firing"})'
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 3}]
