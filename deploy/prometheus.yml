# For a Prometheus on the validator's own machine, since the admin port is on loopback.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - bridge-alerts.yml

# Alerts reach people only through an Alertmanager. Route severity "page" to whoever is on call.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

scrape_configs:
  - job_name: halyard # alerts.yml and the dashboard use this name
    static_configs:
      - targets: ["127.0.0.1:8081"]
  # A custodian adds its program:
  # - job_name: halyard-bridge
  #   static_configs:
  #     - targets: ["127.0.0.1:8091"]
