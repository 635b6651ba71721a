# Run with: promtool test rules deploy/bridge-alerts_test.yml
rule_files: [bridge-alerts.yml]
tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'up{job="halyard-bridge"}', values: 1x90}
      - {series: 'process_start_time_seconds{job="halyard-bridge"}', values: 0x30 1860x59}
      - {series: halyard_bridge_alarmed, values: 0x90}
      - {series: halyard_bridge_locked, values: 0x90}
      - {series: halyard_bridge_unproved, values: 0 1 1 0x87}
      - {series: halyard_bridge_shortfall_usd, values: 0 50 0x88}
      - {series: halyard_bridge_block_time_seconds, values: 0+60x90}
      - {series: halyard_bridge_finalized_time_seconds, values: -900+60x90}
      - {series: halyard_bridge_gas_ether, values: 1x90}
      - {series: halyard_bridge_reserve_ether, values: 0.45x90}
      - {series: halyard_bridge_seated, values: 1x90}
      - {series: halyard_bridge_out_of_step, values: 0 1x5 0x83}
      - {series: halyard_bridge_withdrawal_fee_usd, values: 1x90}
      - {series: halyard_bridge_step_time_seconds, values: 0+60x90}
      - {series: halyard_bridge_deposit_wait_seconds, values: 10x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}

  - name: all is wrong
    interval: 1m
    input_series:
      - {series: 'up{job="halyard-bridge"}', values: 0x90}
      - {series: 'process_start_time_seconds{job="halyard-bridge"}', values: 0+60x90}
      - {series: halyard_bridge_alarmed, values: 1x90}
      - {series: halyard_bridge_locked, values: 1x90}
      - {series: halyard_bridge_unproved, values: 1x90}
      - {series: halyard_bridge_shortfall_usd, values: 50x90}
      - {series: halyard_bridge_block_time_seconds, values: 0x90}
      - {series: halyard_bridge_gas_ether, values: 0x90}
      - {series: halyard_bridge_seated, values: 0x90}
      - {series: halyard_bridge_out_of_step, values: 1x90}
      - {series: halyard_bridge_withdrawal_fee_usd, values: 0x90}
      - {series: halyard_bridge_step_time_seconds, values: 0x90}
      - {series: halyard_bridge_deposit_wait_seconds, values: 0+60x90}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BridgeAlarmed"}', value: 1}
          - {labels: '{alertname="BridgeChainStale"}', value: 1}
          - {labels: '{alertname="BridgeDown"}', value: 1}
          - {labels: '{alertname="BridgeLocked"}', value: 1}
          - {labels: '{alertname="BridgeLowOnGas"}', value: 1}
          - {labels: '{alertname="BridgeMoneyWaits"}', value: 1}
          - {labels: '{alertname="BridgeNotSeated"}', value: 1}
          - {labels: '{alertname="BridgeOutOfStep"}', value: 1}
          - {labels: '{alertname="BridgeRestarting"}', value: 1}
          - {labels: '{alertname="BridgeShort"}', value: 1}
          - {labels: '{alertname="BridgeStepFails"}', value: 1}
          - {labels: '{alertname="BridgeUnproved"}', value: 1}
          - {labels: '{alertname="BridgeWithdrawalsFree"}', value: 1}

  - name: gas is dear
    interval: 1m
    input_series:
      - {series: halyard_bridge_gas_ether, values: 0.6x90}
      - {series: halyard_bridge_reserve_ether, values: 0.45x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BridgeLowOnGas",alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
