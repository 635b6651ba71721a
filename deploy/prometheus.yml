# For a Prometheus on the validator's own machine, since the admin port is on loopback.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: halyard # alerts.yml and the dashboard use this name
    static_configs:
      - targets: ["127.0.0.1:8081"]
