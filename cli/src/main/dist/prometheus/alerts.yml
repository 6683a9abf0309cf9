# Alert rules for Prometheus. They need only a token with the role status.
# Scrape the nodes in a job named halvern, and give each a label "group": its site, "ledger" or
# "gateways". docs/runbook.md has an example. Check a change with: promtool test rules alerts-test.yml
groups:
  - name: halvern
    rules:
      - alert: HalvernNodeDown
        expr: up{job="halvern"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run halvern status."
      - alert: HalvernNodeNotReady
        expr: halvern_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests fail at {{ $labels.instance }}. Run halvern status."
      - alert: HalvernNodeHasProblems
        expr: halvern_problems > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "halvern status has advice about {{ $labels.instance }}."
      - alert: HalvernGroupHasNoLeader
        expr: max by (group) (halvern_replica_leader) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The group {{ $labels.group }} has no leader, so it takes no writes."
      # A node that is down reports nothing, so the other rules fall silent with a group's last node.
      - alert: HalvernGroupIsDown
        expr: max by (group) (up{job="halvern"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of the group {{ $labels.group }} answers."
      - alert: HalvernDiskNearlyFull
        expr: halvern_replica_disk_free_bytes < 5 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 5 GiB of disk left. Writes are refused below 128 MiB."
      - alert: HalvernMemoryNearlyFull
        expr: halvern_site_memory_used_ratio > 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used three quarters of its memory for events. Add memory before it refuses writes."
      - alert: HalvernCertificateEndsSoon
        expr: halvern_certificate_expiry_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Run halvern bundle --renew."
      - alert: HalvernSiteMissing
        expr: max by (site) (halvern_gateway_sites_up) == 0 unless max by (site) (halvern_gateway_sites_paused) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches site {{ $labels.site }}, so answers are incomplete."
      - alert: HalvernSitePaused
        expr: max by (site) (halvern_gateway_sites_paused) == 1
        for: 2m
        labels: {severity: info}
        annotations:
          summary: "Site {{ $labels.site }} is paused, so answers are incomplete. halvern status gives the reason."
      - alert: HalvernSiteSlow
        expr: min by (site) (halvern_gateway_sites_ping_seconds) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A ping of site {{ $labels.site }} takes over half a second, which slows every query."
      - alert: HalvernSiteCertificateEndsSoon
        expr: min by (site) (halvern_gateway_sites_certificate_expiry_seconds) - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of site {{ $labels.site }} ends within 30 days. Have its hospital install the newest bundle."
      - alert: HalvernFeedTokenEndsSoon
        expr: min by (role) (halvern_ledger_token_expiry_seconds{role=~"write:.*|status"}) - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A token with the role {{ $labels.role }} ends within 14 days. Replace it, and then revoke it."
      - alert: HalvernQueriesQueue
        expr: min_over_time(halvern_gateway_queries_waiting[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Queries keep waiting at {{ $labels.instance }}, so the network is overloaded."
