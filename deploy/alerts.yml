# docs/operating/monitoring.md says what to do for each. alerts_test.yml tests them.
groups:
  - name: halyard
    rules:
      - alert: HalyardDown
        expr: up{job="halyard"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node does not answer.

      - alert: HalyardRestarting
        expr: changes(process_start_time_seconds{job="halyard"}[20m]) > 2
        labels: {severity: page}
        annotations:
          summary: The node keeps restarting.

      - alert: HalyardNotVoting
        expr: halyard_voting == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The validator is not voting.

      - alert: HalyardNotWitnessing
        expr: halyard_witnessing == 0 and halyard_voting == 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: The validator votes, but its order book is missing or trails.

      - alert: HalyardSignerAway
        expr: halyard_signer_away == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The remote signer is not connected.

      - alert: HalyardChainHalted
        expr: halyard_block_age_seconds > 15 and halyard_proven_height <= halyard_height unless halyard_observer_serving
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No block has been committed for 30 seconds, as far as this validator can tell.

      - alert: HalyardQuorumThin
        expr: halyard_voting_power < 1.1 * halyard_quorum_power
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Few more validators can fail before the chain halts.

      - alert: HalyardBooksDiffer
        expr: halyard_books_differing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A validator reports an order book other than the committed one.

      - alert: HalyardBookReset
        expr: increase(halyard_book_resets_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: The order book was lost and reset. Every resting order is gone.

      - alert: HalyardPricesStale
        expr: halyard_stale_markets > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Some markets have no fresh index price.

      - alert: HalyardNoPrices
        expr: halyard_unpriced_markets > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: This validator reports no price for some markets.

      - alert: HalyardWithdrawalsPaused
        expr: halyard_withdrawals_paused == 1
        labels: {severity: page}
        annotations:
          summary: An index has leapt or there has been a large bankruptcy, so withdrawals wait for five minutes.

      - alert: HalyardClockWrong
        expr: halyard_clock_wrong == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The validator is not ready, since its clock is wrong.

      - alert: HalyardObserverNotServing
        expr: halyard_observer_serving == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The observer does not serve traders.

      - alert: HalyardDiskFilling
        expr: >-
          halyard_disk_free_bytes < 0.1 * halyard_disk_size_bytes
          or predict_linear(halyard_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: The data disk is over 90% full, or will be full within a day.

      - alert: HalyardLastUpstream
        expr: halyard_observer_upstreams_up < 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The observer has no upstream to spare.

      - alert: HalyardObserverSlow
        expr: halyard_observer_worst_delay_seconds > 2 and halyard_observer_serving == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Blocks reach the observer seconds after their votes.

      - alert: HalyardPriceSourceFailing
        expr: halyard_price_source_up == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A price source is failing.

      - alert: HalyardStoreFailing
        expr: halyard_store_failing == 1 or increase(halyard_store_failures_total[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The cold store does not take old blocks, or does not give them back.

      - alert: HalyardSlowBlocks
        expr: rate(halyard_blocks_total[5m]) - rate(halyard_empty_blocks_total[5m]) < 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Blocks that trade come less often than every two seconds.

      - alert: HalyardPassedOver
        expr: avg_over_time(halyard_passed_over[10m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The others do not wait for this validator's turns to propose.

      - alert: HalyardMissingVotes
        expr: rate(halyard_missed_votes_total[10m]) > 0.5 * rate(halyard_blocks_total[10m]) and halyard_voting == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Most blocks are decided before this validator votes.

      - alert: HalyardNotAtWork
        expr: halyard_at_work == 0 and halyard_voting == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The validator votes, but the chain does not see its votes or its prices.

      - alert: HalyardLosingPay
        expr: rate(halyard_unpaid_blocks_total[1h]) > 0.05 * rate(halyard_blocks_total[1h])
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The validator has gone unpaid for over 5% of the last hour.

      - alert: HalyardLiarCaught
        expr: delta(halyard_liars[30m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: This validator has new proof that a validator lied.

      - alert: HalyardClockOff
        expr: halyard_clock_ahead_seconds > 0.4 or halyard_clock_ahead_seconds < -0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: This machine's clock differs from its peers'.

      - alert: HalyardDataSetAside
        expr: halyard_damaged_folders > 0
        labels: {severity: ticket}
        annotations:
          summary: The validator found its data damaged, and set it aside.

      - alert: HalyardSheddingOrders
        expr: >-
          sum without (verdict) (rate(halyard_api_envelopes_total{verdict=~"overloaded|placements_shed"}[5m]))
          > 0.01 * sum without (verdict) (rate(halyard_api_envelopes_total[5m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of envelopes are refused as overloaded, or lose their placements.

      - alert: HalyardUpgradeNeeded
        expr: halyard_upgrade_needed == 1
        labels: {severity: page}
        annotations:
          summary: This binary lacks a protocol that has been decreed, or that a quorum is ready for.

      - alert: HalyardCertificateExpiring
        expr: halyard_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The API's TLS certificate expires within two weeks, or there is none.

      - alert: HalyardHeartbeat
        expr: vector(1)
        labels: {severity: heartbeat}
        annotations:
          summary: This always fires, so that its absence can tell of a dead machine.
