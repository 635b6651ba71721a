# For the admin port of "halyard bridge run", scraped as the job halyard-bridge. docs/operating/custody.md says what to do for each.
groups:
  - name: halyard-bridge
    rules:
      - alert: BridgeAlarmed
        expr: halyard_bridge_alarmed == 1
        labels: {severity: page}
        annotations:
          summary: The contract holds a payment that the ledger does not bear out.

      - alert: BridgeLocked
        expr: halyard_bridge_locked == 1
        labels: {severity: page}
        annotations:
          summary: The contract is locked, and waits for the cold keys.

      - alert: BridgeDown
        expr: up{job="halyard-bridge"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The custodian's program does not answer, so it guards nothing.

      - alert: BridgeRestarting
        expr: changes(process_start_time_seconds{job="halyard-bridge"}[20m]) > 2
        labels: {severity: page}
        annotations:
          summary: The custodian's program keeps restarting, so it may guard nothing.

      - alert: BridgeUnproved
        expr: halyard_bridge_unproved > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A batch is not proved yet. The program locks the contract within half the dispute period.

      - alert: BridgeShort
        expr: halyard_bridge_shortfall_usd >= 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The contract holds less than is owed. The program locks it after half the dispute period, or at once after a rollback.

      - alert: BridgeChainStale
        expr: time() - halyard_bridge_block_time_seconds > 300 or time() - halyard_bridge_finalized_time_seconds > 3600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The EVM node is down or behind, or its chain does not finalize.

      - alert: BridgeLowOnGas
        expr: halyard_bridge_gas_ether < 0.1 or halyard_bridge_gas_ether < 2 * halyard_bridge_reserve_ether
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The hot key is near its reserve for a lock, below which the program relays nothing.

      - alert: BridgeOutOfStep
        expr: halyard_bridge_out_of_step == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The contract's signers are not the ledger's custodians, so a retired one may still sign.

      - alert: BridgeNotSeated
        expr: halyard_bridge_seated == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The hot key is not one of the contract's signers.

      - alert: BridgeWithdrawalsFree
        expr: halyard_bridge_withdrawal_fee_usd == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Withdrawals cost their senders nothing, so a flood of them can spend the custodians' ether.

      - alert: BridgeStepFails
        expr: time() - halyard_bridge_step_time_seconds > 600
        labels: {severity: ticket}
        annotations:
          summary: One of the program's loops has failed for ten minutes.

      - alert: BridgeMoneyWaits
        expr: halyard_bridge_deposit_wait_seconds > 900 or halyard_bridge_overdue_seconds > 7200 or min_over_time(halyard_bridge_unbatched_withdrawals[30m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A deposit or a withdrawal is late.
