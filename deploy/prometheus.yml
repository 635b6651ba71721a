# For a Prometheus on the node's own machine, since the admin port is on loopback. See docs/operating/monitoring.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - bridge-alerts.yml

# alertmanager.yml says whom the alerts reach.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

# Delete the job of a program that this machine does not run, or it is reported as down. The alerts and the dashboard use these names.
scrape_configs:
  - job_name: halyard # a validator or an observer
    static_configs:
      - targets: ["127.0.0.1:8081"]
  - job_name: halyard-bridge
    static_configs:
      - targets: ["127.0.0.1:8091"]
