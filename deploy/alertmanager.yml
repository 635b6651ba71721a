# Put your own three URLs below. In place of a webhook, a receiver may have pagerduty_configs, slack_configs or email_configs.
route:
  receiver: page
  group_by: [alertname, instance]
  group_wait: 5s
  repeat_interval: 1h
  routes:
    - matchers: ['severity="ticket"']
      receiver: ticket
      repeat_interval: 24h
    - matchers: ['severity="heartbeat"']
      receiver: heartbeat
      group_interval: 1m
      repeat_interval: 50s

receivers:
  # Whoever is on call.
  - name: page
    webhook_configs:
      - url: https://page.invalid/
  # What can wait for the morning.
  - name: ticket
    webhook_configs:
      - url: https://ticket.invalid/
  # This is called every minute. Name a service on ANOTHER machine that pages when the calls stop:
  # nothing else can tell you that this machine, its network or its Prometheus has died.
  - name: heartbeat
    webhook_configs:
      - url: https://heartbeat.invalid/
        send_resolved: false
