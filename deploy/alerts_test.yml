# promtool test rules alerts_test.yml
#
# Each alert sees a validator for which it must fire, and one for which it must not.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: HalyardDown
    interval: 30s
    input_series:
      - {series: 'up{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'up{job="halyard", instance="ill"}', values: '0x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardDown, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardDown
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The node does not answer."}

  - name: HalyardRestarting
    interval: 30s
    input_series:
      - {series: 'process_start_time_seconds{job="halyard", instance="well"}', values: '0x30 900x10 1200x20'}
      - {series: 'process_start_time_seconds{job="halyard", instance="ill"}', values: '0x11 330x10 660x10 990x10 1320x10 1650x10'}
      - {series: 'process_start_time_seconds{job="other", instance="other"}', values: '0+30x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardRestarting, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardRestarting
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The node keeps restarting."}

  - name: HalyardNotVoting
    interval: 30s
    input_series:
      - {series: 'halyard_voting{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_voting{job="halyard", instance="ill"}', values: '0x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardNotVoting, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardNotVoting
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator is not voting."}

  - name: HalyardNotWitnessing
    interval: 30s
    input_series:
      - {series: 'halyard_witnessing{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_voting{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_witnessing{job="halyard", instance="ill"}', values: '0x60'}
      - {series: 'halyard_voting{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardNotWitnessing, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardNotWitnessing
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator votes, but its order book is missing or trails."}

  - name: HalyardSignerAway
    interval: 30s
    input_series:
      - {series: 'halyard_signer_away{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_signer_away{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardSignerAway, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardSignerAway
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The remote signer is not connected."}

  - name: HalyardChainHalted
    interval: 30s
    input_series:
      - {series: 'halyard_block_age_seconds{job="halyard", instance="well"}', values: '20+30x60'}
      - {series: 'halyard_proven_height{job="halyard", instance="well"}', values: '900x60'}
      - {series: 'halyard_height{job="halyard", instance="well"}', values: '100x60'}
      - {series: 'halyard_block_age_seconds{job="halyard", instance="ill"}', values: '20+30x60'}
      - {series: 'halyard_proven_height{job="halyard", instance="ill"}', values: '100x60'}
      - {series: 'halyard_height{job="halyard", instance="ill"}', values: '100x60'}
      - {series: 'halyard_block_age_seconds{job="halyard", instance="observer"}', values: '20+30x60'}
      - {series: 'halyard_proven_height{job="halyard", instance="observer"}', values: '100x60'}
      - {series: 'halyard_height{job="halyard", instance="observer"}', values: '100x60'}
      - {series: 'halyard_observer_serving{job="halyard", instance="observer"}', values: '0x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardChainHalted, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardChainHalted
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "No block has been committed for 30 seconds, as far as this validator can tell."}

  - name: HalyardQuorumThin
    interval: 30s
    input_series:
      - {series: 'halyard_voting_power{job="halyard", instance="well"}', values: '46x60'}
      - {series: 'halyard_quorum_power{job="halyard", instance="well"}', values: '41x60'}
      - {series: 'halyard_voting_power{job="halyard", instance="ill"}', values: '45x60'}
      - {series: 'halyard_quorum_power{job="halyard", instance="ill"}', values: '41x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardQuorumThin, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardQuorumThin
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "Few more validators can fail before the chain halts."}

  - name: HalyardBooksDiffer
    interval: 30s
    input_series:
      - {series: 'halyard_books_differing{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_books_differing{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardBooksDiffer, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardBooksDiffer
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "A validator reports an order book other than the committed one."}

  - name: HalyardBookReset
    interval: 30s
    input_series:
      - {series: 'halyard_book_resets_total{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_book_resets_total{job="halyard", instance="ill"}', values: '0x50 1x10'}
    alert_rule_test:
      - eval_time: 30m
        alertname: HalyardBookReset
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The order book was lost and reset. Every resting order is gone."}

  - name: HalyardPricesStale
    interval: 30s
    input_series:
      - {series: 'halyard_stale_markets{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_stale_markets{job="halyard", instance="ill"}', values: '3x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardPricesStale, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardPricesStale
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "Some markets have no fresh index price."}

  - name: HalyardNoPrices
    interval: 30s
    input_series:
      - {series: 'halyard_unpriced_markets{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_unpriced_markets{job="halyard", instance="ill"}', values: '3x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardNoPrices, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardNoPrices
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "This validator reports no price for some markets."}

  - name: HalyardWithdrawalsPaused
    interval: 30s
    input_series:
      - {series: 'halyard_withdrawals_paused{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_withdrawals_paused{job="halyard", instance="ill"}', values: '0x58 1x5'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardWithdrawalsPaused, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardWithdrawalsPaused
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "An index has leapt or there has been a large bankruptcy, so withdrawals wait for five minutes."}

  - name: HalyardClockWrong
    interval: 30s
    input_series:
      - {series: 'halyard_clock_wrong{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_clock_wrong{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardClockWrong, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardClockWrong
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator is not ready, since its clock is wrong."}

  - name: HalyardObserverNotServing
    interval: 30s
    input_series:
      - {series: 'halyard_observer_serving{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_observer_serving{job="halyard", instance="ill"}', values: '0x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardObserverNotServing, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardObserverNotServing
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The observer does not serve traders."}

  - name: HalyardDiskFilling
    interval: 30s
    input_series:
      - {series: 'halyard_disk_free_bytes{job="halyard", instance="well"}', values: '500000000-1000x60'}
      - {series: 'halyard_disk_size_bytes{job="halyard", instance="well"}', values: '1000000000x60'}
      - {series: 'halyard_disk_free_bytes{job="halyard", instance="ill"}', values: '500000000-1000000x60'}
      - {series: 'halyard_disk_size_bytes{job="halyard", instance="ill"}', values: '1000000000x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardDiskFilling, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardDiskFilling
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "The data disk is over 90% full, or will be full within a day."}

  - name: HalyardLastUpstream
    interval: 30s
    input_series:
      - {series: 'halyard_observer_upstreams_up{job="halyard", instance="well"}', values: '2x60'}
      - {series: 'halyard_observer_upstreams_up{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardLastUpstream, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardLastUpstream
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The observer has no upstream to spare."}

  - name: HalyardObserverSlow
    interval: 30s
    input_series:
      - {series: 'halyard_observer_worst_delay_seconds{job="halyard", instance="well"}', values: '0.3x50 5x3 0.3x10'}
      - {series: 'halyard_observer_serving{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_observer_worst_delay_seconds{job="halyard", instance="cut-off"}', values: '9x60'}
      - {series: 'halyard_observer_serving{job="halyard", instance="cut-off"}', values: '0x60'}
      - {series: 'halyard_observer_worst_delay_seconds{job="halyard", instance="ill"}', values: '3x60'}
      - {series: 'halyard_observer_serving{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardObserverSlow, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardObserverSlow
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "Blocks reach the observer seconds after their votes."}

  - name: HalyardPriceSourceFailing
    interval: 30s
    input_series:
      - {series: 'halyard_price_source_up{job="halyard", instance="well", source="okx"}', values: '1x60'}
      - {series: 'halyard_price_source_up{job="halyard", instance="ill", source="okx"}', values: '0x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardPriceSourceFailing, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardPriceSourceFailing
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill, source: okx}
            exp_annotations: {summary: "A price source is failing."}

  - name: HalyardStoreFailing
    interval: 30s
    input_series:
      - {series: 'halyard_store_failing{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_store_failures_total{job="halyard", instance="well"}', values: '0 1x60'}
      - {series: 'halyard_store_failing{job="halyard", instance="unsaved"}', values: '1x60'}
      - {series: 'halyard_store_failures_total{job="halyard", instance="unread"}', values: '0+1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardStoreFailing, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardStoreFailing
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: unsaved}
            exp_annotations: {summary: "The cold store does not take old blocks, or does not give them back."}
          - exp_labels: {severity: ticket, job: halyard, instance: unread}
            exp_annotations: {summary: "The cold store does not take old blocks, or does not give them back."}

  - name: HalyardSlowBlocks
    interval: 30s
    input_series:
      - {series: 'halyard_blocks_total{job="halyard", instance="well"}', values: '0+100x60'}
      - {series: 'halyard_empty_blocks_total{job="halyard", instance="well"}', values: '0+5x60'}
      - {series: 'halyard_blocks_total{job="halyard", instance="ill"}', values: '0+100x60'}
      - {series: 'halyard_empty_blocks_total{job="halyard", instance="ill"}', values: '0+90x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardSlowBlocks, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardSlowBlocks
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "Blocks that trade come less often than every two seconds."}

  - name: HalyardPassedOver
    interval: 30s
    input_series:
      - {series: 'halyard_passed_over{job="halyard", instance="well"}', values: '0x50 1x3 0x6'}
      - {series: 'halyard_passed_over{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardPassedOver, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardPassedOver
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The others do not wait for this validator's turns to propose."}

  - name: HalyardMissingVotes
    interval: 30s
    input_series:
      - {series: 'halyard_missed_votes_total{job="halyard", instance="well"}', values: '0+10x60'}
      - {series: 'halyard_blocks_total{job="halyard", instance="well"}', values: '0+120x60'}
      - {series: 'halyard_voting{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_missed_votes_total{job="halyard", instance="catching-up"}', values: '0+120x60'}
      - {series: 'halyard_blocks_total{job="halyard", instance="catching-up"}', values: '0+120x60'}
      - {series: 'halyard_voting{job="halyard", instance="catching-up"}', values: '0x60'}
      - {series: 'halyard_missed_votes_total{job="halyard", instance="ill"}', values: '0+90x60'}
      - {series: 'halyard_blocks_total{job="halyard", instance="ill"}', values: '0+120x60'}
      - {series: 'halyard_voting{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardMissingVotes, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardMissingVotes
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "Most blocks are decided before this validator votes."}

  - name: HalyardNotAtWork
    interval: 30s
    input_series:
      - {series: 'halyard_at_work{job="halyard", instance="well"}', values: '1x55 0x5'}
      - {series: 'halyard_voting{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_at_work{job="halyard", instance="catching-up"}', values: '0x60'}
      - {series: 'halyard_voting{job="halyard", instance="catching-up"}', values: '0x60'}
      - {series: 'halyard_at_work{job="halyard", instance="ill"}', values: '0x60'}
      - {series: 'halyard_voting{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardNotAtWork, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardNotAtWork
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator votes, but the chain does not see its votes or its prices."}

  - name: HalyardLosingPay
    interval: 30s
    input_series:
      - {series: 'halyard_unpaid_blocks_total{job="halyard", instance="well"}', values: '0x90 240x90'}
      - {series: 'halyard_blocks_total{job="halyard", instance="well"}', values: '0+120x180'}
      - {series: 'halyard_unpaid_blocks_total{job="halyard", instance="ill"}', values: '0+12x180'}
      - {series: 'halyard_blocks_total{job="halyard", instance="ill"}', values: '0+120x180'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardLosingPay, exp_alerts: []}
      - eval_time: 90m
        alertname: HalyardLosingPay
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator has gone unpaid for over 5% of the last hour."}

  - name: HalyardLiarCaught
    interval: 30s
    input_series:
      - {series: 'halyard_liars{job="halyard", instance="well"}', values: '1x60'}
      - {series: 'halyard_liars{job="halyard", instance="ill"}', values: '0x50 1x10'}
    alert_rule_test:
      - eval_time: 30m
        alertname: HalyardLiarCaught
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "This validator has new proof that a validator lied."}

  - name: HalyardClockOff
    interval: 30s
    input_series:
      - {series: 'halyard_clock_ahead_seconds{job="halyard", instance="well"}', values: '0.15x60'}
      - {series: 'halyard_clock_ahead_seconds{job="halyard", instance="ill"}', values: '-0.3x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardClockOff, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardClockOff
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "This machine's clock differs from its peers'."}

  - name: HalyardDataSetAside
    interval: 30s
    input_series:
      - {series: 'halyard_damaged_folders{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_damaged_folders{job="halyard", instance="ill"}', values: '1x60'}
    alert_rule_test:
      - eval_time: 30m
        alertname: HalyardDataSetAside
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The validator found its data damaged, and set it aside."}

  - name: HalyardSheddingOrders
    interval: 30s
    input_series:
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="well", verdict="overloaded"}', values: '0+5x60'}
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="well", verdict="received"}', values: '0+1000x60'}
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="ill", verdict="overloaded"}', values: '0+50x60'}
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="ill", verdict="received"}', values: '0+1000x60'}
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="makers", verdict="placements_shed"}', values: '0+50x60'}
      - {series: 'halyard_api_envelopes_total{job="halyard", instance="makers", verdict="received"}', values: '0+1000x60'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardSheddingOrders, exp_alerts: []}
      - eval_time: 30m
        alertname: HalyardSheddingOrders
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "Over 1% of envelopes are refused as overloaded, or lose their placements."}
          - exp_labels: {severity: ticket, job: halyard, instance: makers}
            exp_annotations: {summary: "Over 1% of envelopes are refused as overloaded, or lose their placements."}

  - name: HalyardUpgradeNeeded
    interval: 30s
    input_series:
      - {series: 'halyard_upgrade_needed{job="halyard", instance="well"}', values: '0x60'}
      - {series: 'halyard_upgrade_needed{job="halyard", instance="ill"}', values: '0 1x59'}
    alert_rule_test:
      - {eval_time: 0s, alertname: HalyardUpgradeNeeded, exp_alerts: []}
      - eval_time: 1m
        alertname: HalyardUpgradeNeeded
        exp_alerts:
          - exp_labels: {severity: page, job: halyard, instance: ill}
            exp_annotations: {summary: "This binary lacks a protocol that has been decreed, or that a quorum is ready for."}

  - name: HalyardCertificateExpiring
    interval: 30s
    input_series:
      - {series: 'halyard_certificate_expiry_timestamp_seconds{job="halyard", instance="well"}', values: '2000000x60'}
      - {series: 'halyard_certificate_expiry_timestamp_seconds{job="halyard", instance="ill"}', values: '1000000x60'}
    alert_rule_test:
      - eval_time: 30m
        alertname: HalyardCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, job: halyard, instance: ill}
            exp_annotations: {summary: "The API's TLS certificate expires within two weeks, or there is none."}

  - name: HalyardHeartbeat
    alert_rule_test:
      - eval_time: 0s
        alertname: HalyardHeartbeat
        exp_alerts:
          - exp_labels: {severity: heartbeat}
            exp_annotations: {summary: "This always fires, so that its absence can tell of a dead machine."}
