# Each test has one series that must raise the alert, and others that must not.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="halvern",instance="one"}', values: '0+0x20'}
      - {series: 'up{job="halvern",instance="two"}', values: '1+0x20'}
      - {series: 'up{job="other",instance="one"}', values: '0+0x20'}
    alert_rule_test:
      - {alertname: HalvernNodeDown, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: "halvern", instance: "one"}
            exp_annotations:
              summary: "one does not answer. Run halvern status."
  - interval: 1m
    input_series:
      - {series: 'halvern_ready{instance="one"}', values: '0+0x20'}
      - {series: 'halvern_ready{instance="two"}', values: '1+0x20'}
    alert_rule_test:
      - {alertname: HalvernNodeNotReady, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "Requests fail at one. Run halvern status."
  - interval: 1m
    input_series:
      - {series: 'halvern_problems{instance="one"}', values: '2+0x20'}
      - {series: 'halvern_problems{instance="two"}', values: '0+0x20'}
    alert_rule_test:
      - {alertname: HalvernNodeHasProblems, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernNodeHasProblems
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "halvern status has advice about one."
  - interval: 1m
    input_series:
      - {series: 'halvern_replica_leader{group="north",instance="one"}', values: '0+0x20'}
      - {series: 'halvern_replica_leader{group="ledger",instance="two"}', values: '0+0x20'}
      - {series: 'halvern_replica_leader{group="ledger",instance="three"}', values: '1+0x20'}
    alert_rule_test:
      - {alertname: HalvernGroupHasNoLeader, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernGroupHasNoLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, group: "north"}
            exp_annotations:
              summary: "The group north has no leader, so it takes no writes."
  - interval: 1m
    input_series:
      - {series: 'up{job="halvern",group="ledger",instance="one"}', values: '0+0x20'}
      - {series: 'up{job="halvern",group="north",instance="two"}', values: '0+0x20'}
      - {series: 'up{job="halvern",group="north",instance="three"}', values: '1+0x20'}
    alert_rule_test:
      - {alertname: HalvernGroupIsDown, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernGroupIsDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, group: "ledger"}
            exp_annotations:
              summary: "No node of the group ledger answers."
  - interval: 1m
    input_series:
      - {series: 'halvern_replica_disk_free_bytes{instance="one"}', values: '4000000000+0x20'}
      - {series: 'halvern_replica_disk_free_bytes{instance="two"}', values: '6000000000+0x20'}
    alert_rule_test:
      - {alertname: HalvernDiskNearlyFull, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernDiskNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "one has under 5 GiB of disk left. Writes are refused below 128 MiB."
  - interval: 1m
    input_series:
      - {series: 'halvern_site_memory_used_ratio{instance="one"}', values: '0.8+0x20'}
      - {series: 'halvern_site_memory_used_ratio{instance="two"}', values: '0.7+0x20'}
    alert_rule_test:
      - {alertname: HalvernMemoryNearlyFull, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernMemoryNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "one has used three quarters of its memory for events. Add memory before it refuses writes."
  - interval: 1m
    input_series:
      - {series: 'halvern_certificate_expiry_seconds{instance="one"}', values: '2505600+0x20'}
      - {series: 'halvern_certificate_expiry_seconds{instance="two"}', values: '2678400+0x20'}
    alert_rule_test:
      - {alertname: HalvernCertificateEndsSoon, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernCertificateEndsSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "The certificate of one ends within 30 days. Run halvern bundle --renew."
  - interval: 1m
    input_series:
      - {series: 'halvern_gateway_sites_up{site="north",instance="one"}', values: '0+0x20'}
      - {series: 'halvern_gateway_sites_up{site="south",instance="one"}', values: '0+0x20'}
      - {series: 'halvern_gateway_sites_paused{site="south",instance="one"}', values: '1+0x20'}
      - {series: 'halvern_gateway_sites_up{site="west",instance="one"}', values: '0+0x20'}
      - {series: 'halvern_gateway_sites_up{site="west",instance="two"}', values: '1+0x20'}
    alert_rule_test:
      - {alertname: HalvernSiteMissing, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernSiteMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, site: "north"}
            exp_annotations:
              summary: "No gateway reaches site north, so answers are incomplete."
  - interval: 1m
    input_series:
      - {series: 'halvern_gateway_sites_paused{site="north",instance="one"}', values: '1+0x20'}
      - {series: 'halvern_gateway_sites_paused{site="south",instance="one"}', values: '0+0x20'}
    alert_rule_test:
      - {alertname: HalvernSitePaused, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernSitePaused
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: info, site: "north"}
            exp_annotations:
              summary: "Site north is paused, so answers are incomplete. halvern status gives the reason."
  - interval: 1m
    input_series:
      - {series: 'halvern_gateway_sites_ping_seconds{site="north",instance="one"}', values: '0.7+0x20'}
      - {series: 'halvern_gateway_sites_ping_seconds{site="south",instance="one"}', values: '0.05+0x20'}
      - {series: 'halvern_gateway_sites_ping_seconds{site="west",instance="one"}', values: 'NaN+0x20'}
    alert_rule_test:
      - {alertname: HalvernSiteSlow, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernSiteSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: "north"}
            exp_annotations:
              summary: "A ping of site north takes over half a second, which slows every query."
  - interval: 1m
    input_series:
      - {series: 'halvern_gateway_sites_certificate_expiry_seconds{site="north",instance="one"}', values: '2505600+0x20'}
      - {series: 'halvern_gateway_sites_certificate_expiry_seconds{site="south",instance="one"}', values: '2678400+0x20'}
    alert_rule_test:
      - {alertname: HalvernSiteCertificateEndsSoon, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernSiteCertificateEndsSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: "north"}
            exp_annotations:
              summary: "A certificate of site north ends within 30 days. Have its hospital install the newest bundle."
  - interval: 1m
    input_series:
      - {series: 'halvern_ledger_token_expiry_seconds{role="write:north",instance="one"}', values: '1123200+0x20'}
      - {series: 'halvern_ledger_token_expiry_seconds{role="write:south",instance="one"}', values: '1296000+0x20'}
      - {series: 'halvern_ledger_token_expiry_seconds{role="counts",instance="one"}', values: '86400+0x20'}
    alert_rule_test:
      - {alertname: HalvernFeedTokenEndsSoon, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernFeedTokenEndsSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, role: "write:north"}
            exp_annotations:
              summary: "A token with the role write:north ends within 14 days. Replace it, and then revoke it."
  - interval: 1m
    input_series:
      - {series: 'halvern_gateway_queries_waiting{instance="one"}', values: '3+0x20'}
      - {series: 'halvern_gateway_queries_waiting{instance="two"}', values: '0+0x20'}
    alert_rule_test:
      - {alertname: HalvernQueriesQueue, eval_time: 1m, exp_alerts: []}
      - alertname: HalvernQueriesQueue
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "one"}
            exp_annotations:
              summary: "Queries keep waiting at one, so the network is overloaded."
