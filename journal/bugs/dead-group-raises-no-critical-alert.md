# With the whole ledger down, no alert was critical

- **Found by** a model that ran 0.6.0 under a real Prometheus.
- **How it showed.** Every query got 503, and only warnings were raised. With one of three nodes left, the critical alert did come.
- **Cause.** A node that is down has no series, and the maximum of no series is not 0.
- **Fix.** `HalvernGroupIsDown` goes by Prometheus's own `up`, and so also covers the gateways.
- **Test.** Its case in `alerts-test.yml`.
