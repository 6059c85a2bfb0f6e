# The tests of each promise

[The promises](../docs/promises.md) have the wording and the limits. This page has the tests, and what was measured at those limits.

Tests marked † break real processes under load (`lab/faults`). Their clients record every call, and `crates/history`
holds that record against all the promises at once. Tests marked ‡ run on a simulated clock, which is how a time is
asserted without depending on the machine. [The audit](audit.md) has the times measured on real processes.
On eight CPUs that have nothing else to do, this asserts the 50 ms and the 200 ms there too, as `lab/faults/blackbox/run.py times` does through the gateways:

    cargo test -p oncue-faults keep_to_the_promised_times -- --ignored

The black box's six servers share the disk of `TMPDIR`, where [one that starts can stall the others' flushes](strict-tests.md#the-second-look). A folder in memory avoids that.

[The verdicts](verdicts.md) also count the limits as breaches.

## Calls

**Every call ends exactly once, as `Response`, `Busy` or `Timeout`, within 50 ms.**
- `servers_are_killed_and_paused`†, `calls_to_servers_that_are_killed_and_paused_keep_to_*`†, `a_receiver_that_dies_in_mid_message_costs_a_timeout`‡,
  `every_call_of_a_lone_burst_ends_although_no_other_follows`, `calls_end_when_nobody_answers_and_when_their_host_stops`,
  `a_whole_pipeline_fails_within_one_timeout_when_no_server_answers`,
  `a_short_pipeline_ends_within_one_timeout_when_servers_keep_stalling`, `a_long_pipeline_is_held_back_and_none_of_it_fails`,
  `what_cannot_be_taken_on_stays_unread`, `a_large_value_is_acknowledged_before_its_reply`.

**A page gives each of its calls one outcome, wakes its task once for all of them, and gives them up when it is dropped.**
- `calls_of_any_methods_get_their_own_outcomes_round_after_round`, `a_task_is_woken_once_and_only_when_the_last_call_has_ended`,
  `dropping_a_page_ends_its_calls_on_every_lane_and_no_others`, `a_page_stands_at_its_deadline_and_can_be_awaited_again`,
  `a_page_stands_at_its_deadline_although_*`, `pages_that_have_ended_*`, `it_builds_a_page_whose_time_the_host_keeps`, `a_page_names_each_call_once_and_misses_no_wake_up`.

**Messages of 0 bytes to 4 MiB and 64 KiB arrive whole and unchanged**
- `every_size_at_both_mtus_under_every_policy`, `every_size_over_ipv6`,
  `servers_are_cut_off_and_killed_on_lossy_links`†, `lasting_loss_is_not_mistaken_for_a_slow_server`‡.

**A path that carries less than `mtu` gets smaller packets**
- `a_first_call_on_a_small_path_*`‡, `messages_under_way_go_on_when_their_path_shrinks`‡, `a_path_that_heals_*`‡, `ordinary_loss_and_outages_*`‡,
  `a_switch_that_drops_large_packets_*`, `the_mtu_of_a_route_is_used_*`.

**A method declared a write runs at most once**
- `old_datagrams_are_played_again_across_restarts`†, `servers_are_killed_and_paused`†,
  `promises_hold_through_restarts_overload_and_a_terrible_network`‡, `a_deferred_write_runs_once_whatever_is_lost_repeated_or_late`‡.

**A burst that can be served by its deadline is served.**
- `a_burst_that_can_be_served_by_its_deadline_is_served`‡, `a_deferred_request_holds_no_bytes_at_its_receiver`‡,
  `a_burst_that_is_larger_than_its_share_waits_for_room_and_is_served`‡, `prompt_calls_pass_deferred_ones`‡, `pages_that_are_bursts_for_four_idle_leaves_have_no_hole`,
  `the_bursts_that_once_had_holes_on_idle_hosts_are_whole`‡, `of_the_first_seeds_the_easy_bursts_are_whole_and_so_are_most_hard_ones`‡.

**A server says `Busy` when a deadline cannot be met or an overload is lasting.**
- `what_a_burst_has_beyond_its_deadline_is_refused_*`‡, `an_overload_by_large_pages_*`‡, `a_swamped_server_lets_*`‡, `an_idle_host_refuses_nothing_on_a_forecast_that_proves_wrong`‡,
  `a_lasting_overload_is_refused_at_once_and_a_burst_after_it_is_served`‡, `after_100_ms_of_overload_every_answer_and_every_refusal_is_prompt`‡,
  `the_top_rank_is_refused_at_once_*`‡, `a_lasting_overload_by_large_pages_*`‡, `large_pages_that_are_all_in_time_*`‡, `a_burst_of_the_top_rank_that_has_time_*`‡, `callers_of_the_top_rank_that_wait_*`‡, `a_few_lost_calls_do_not_keep_*`‡, `patient_calls_of_the_top_rank_*`‡, `a_read_that_was_lost_before_its_caller_heard_*`‡, `a_slow_read_that_is_running_when_*`‡,
  `a_wait_that_was_wrongly_predicted_ends_as_busy_before_the_deadline`‡, `a_method_that_was_slow_for_a_while_is_served_again`,
  `one_slow_call_gets_none_of_its_callers_others_refused`, `a_cutoff_that_has_expired_never_comes_back`‡,
  `a_request_that_never_finds_room_is_refused_for_that_and_others_pass_it`‡, `a_rush_is_refused_although_its_server_stalls_before_it_says_so`‡,
  `a_late_copy_cannot_run_a_write_that_its_caller_has_called_busy`‡, `no_order_of_frames_*`‡, `a_write_whose_last_byte_never_left_is_refused_although_its_server_has_died`‡.

**Past capacity, callers shed their lowest pages and the rest are served.**
- `all_callers_shed_the_lowest_pages_and_none_of_a_healthy_service`‡, `the_highest_priority_is_never_shed`‡,
  `a_surge_sheds_whole_pages_and_a_flood_sheds_only_its_own_calls`‡, `in_a_surge_a_page_that_would_lose_its_second_round_is_refused_before_its_first`‡,
  `a_page_is_refused_whole_once_two_of_its_services_are_overloaded`‡, `a_silent_server_is_sent_next_to_nothing_and_is_found_again`‡,
  `callers_that_wait_for_their_answers_are_not_shed_for_the_queue_that_they_keep`‡, `calls_to_slow_handlers_take_no_credit_from_the_calls_beside_them`‡,
  `more_callers_never_buy_fewer_*`‡, `refusing_a_flood_takes_little_*`‡, `a_caller_gains_nothing_by_*`‡, `writes_beyond_their_callers_link_are_refused_and_have_not_run`‡, `a_page_is_not_held_to_the_cutoff_of_a_service_that_it_does_not_call`‡, `a_caller_hears_that_an_overload_ended_while_it_was_not_calling`‡,
  `callers_that_wait_for_their_answers_are_all_served_again_after_a_stall`‡, `a_flood_sheds_no_call_of_a_neighbour_on_a_host_that_has_restarted`‡, `a_host_that_starts_into_a_surge_*`‡, `a_flood_that_ended_long_ago_does_not_make_the_next_shed_a_neighbour`‡,
  `a_flood_sheds_no_call_of_a_neighbour_that_grows_within_its_share`‡, `a_neighbour_that_doubles_*`‡, `a_neighbour_is_held_back_only_*`‡, `callers_that_wait_for_their_answers_are_not_shed_for_a_queue_of_*`‡.

**A hot key delays only its own service.**
- `a_hot_key_hurts_no_other_service`‡, its twin with scattered replicas, and `a_hot_key_that_is_shared_*`‡.

**A stall costs about the calls that arrived in it, and they are answered.**
- `a_stall_leaves_no_call_unanswered_and_makes_none_run_twice`‡, `a_stall_near_capacity_starts_no_storm`‡,
  `a_hedge_runs_on_spare_capacity_and_is_ignored_without_it`‡, `an_overload_is_not_fed_by_retries_hedges_or_probes`‡.

**The defaults work up to a round trip of 2 ms, and a caller's `core_wait_max` and port buffer need not be its server's.**
- `at_a_round_trip_of_2_ms_nothing_is_refused_or_probed`‡, `at_a_round_trip_of_2_ms_the_largest_message_fills_the_link`‡,
  `a_caller_and_a_server_with_different_settings_lose_nothing`‡.

**Dropping a call frees what it held, and credit expires.**
- `a_dropped_call_frees_both_ends_at_once`‡, `the_credit_of_a_sender_that_dies_expires`‡,
  `a_server_that_dies_in_mid_response_*`, `what_a_dead_caller_held_is_freed_within_seconds`‡, `a_cancellation_that_was_lost_is_asked_for_again`‡,
  `dropped_calls_free_their_server_while_an_older_call_is_open`‡, `calls_that_were_refused_keep_no_room_on_their_callers_link`‡,
  `a_handler_is_charged_until_it_ends_although_its_caller_has_gone`‡.

**Grants go first to the request that can start soonest**
- `cpu_grants_by_start_and_size_grants_by_size`‡, `a_grant_waits_until_a_core_is_about_to_be_free`‡,
  `the_prefix_shrinks_with_the_queue_and_recovers`‡.

## Cores

**No handler starts more than 1 ms after its request arrived.**
- `a_datagram_is_no_younger_for_a_step_back_of_the_wall_clock`, `a_wait_is_exact_on_either_side_of_a_step_either_way`,
  `a_request_that_cannot_start_in_time_is_deferred_or_refused_and_never_starts_late`,
  `a_request_that_its_core_finds_too_late_is_sent_again_and_runs_once`‡,
  `a_write_that_has_waited_too_long_for_the_engine_goes_back_to_its_sender`,
  `reads_that_a_slow_handler_keeps_in_the_socket_are_refused_and_not_dropped`‡,
  `a_hopeless_request_is_refused_before_its_bytes_cross_the_link`‡, `a_hopeless_request_costs_the_link_no_more_than_its_prefix`‡.

**Each service gets its share**
- `six_services_share_one_core_and_a_flood_does_not_starve_the_rest`,
  `idle_cores_are_lent_unless_they_are_fixed`, `credit_falls_when_another_task_takes_the_core`.

**Long handlers cannot take the cores that a neighbour is guaranteed.**
- `long_handlers_leave_a_neighbour_the_cores_that_it_is_guaranteed`,
  `long_handlers_at_three_times_their_load_leave_a_cache_its_latency`, `a_cheap_method_that_turns_slow_is_soon_*`, `a_cheap_method_that_awaits_and_turns_slow_*`.

**A call that is given up leaves the queue**
- `a_call_that_is_given_up_leaves_the_queue_and_never_runs`, `a_deferred_call_that_is_dropped_leaves_the_line`‡.

**An async read whose caller has gone is [dropped](../docs/services.md#cancellation)**
- `a_read_stops_with_its_nested_calls_*`, `cancellation_reaches_an_attached_service`, `a_write_runs_to_its_end_past_its_deadline`.

**Any core carries on the sockets, queues and timers of a stalled one.**
- `new_calls_avoid_a_stalled_lane_until_it_goes_on`, `reads_go_round_a_stuck_lane_*`‡, `a_call_ends_by_its_deadline_although_its_lane_has_stalled`, `a_timer_rings_although_its_lane_has_stalled`,
  `a_write_that_waited_for_a_stalled_lane_is_refused_and_never_leaves`, `the_sockets_queues_and_timers_of_a_frozen_core_are_carried_on`,
  `a_read_in_the_hands_of_a_frozen_core_is_answered_by_another_replica`.

**A handler that waits holds no core, and one that panics fails only its own call. An idle host uses under 5% of a core.**
- `a_nested_call_gets_the_deadline_and_frees_the_only_core`, `a_long_handler_that_yields_lets_others_run`,
  `a_panic_fails_only_its_own_call`, `a_small_call_allocates_nothing_and_an_idle_host_sleeps`.

## Attached services

**A service that crashes, hangs, spins or writes over its shared memory fails only its own calls.**
- `an_attached_service_is_killed_and_crashes`†, `an_attached_service_is_frozen_and_comes_back`†, `an_attached_handler_spins_for_ever`†,
  `an_attached_handler_sleeps_for_ever`†, `an_attached_service_scribbles_over_its_memory`†,
  `a_hung_service_with_*`, `handlers_that_wait_for_ever_leave_room_for_a_new_version`, `nothing_that_a_service_says_harms_its_host_or_its_successor`,
  `a_process_that_dies_with_calls_and_timers_open_*`, `processes_that_have_died_*`, `a_panic_with_a_long_message_*`,
  `a_service_that_calls_and_never_listens_is_cut_off`.

**An attached service's queue feeds the grants and the 1 ms limit as a linked one's does.**
- `an_attached_service_is_granted_and_refused_by_its_queue`, `an_attached_handler_starts_in_time_*`, `the_largest_requests_are_served_*`.

**Only a permitted user can attach under a name, and it is given no other service's messages.**
- `another_user_cannot_take_a_name`†, `a_name_is_only_for_its_users`, `services_share_no_memory_and_nonsense_on_the_socket_harms_nobody`†.

**An attached service cannot call the store's replication or epochs, and no local user can make a core or the door wait on a file.**
- `it_cannot_call_the_stores_replication_on_any_host`, `a_service_cannot_send_a_file_*`, `a_service_cannot_punch_holes_*`, `a_stranger_cannot_keep_the_door_waiting`,
  `a_socket_with_a_lingering_file_*`.

**A new version takes over without a failed call, and services attach again after their host restarts.**
- `new_versions_take_over_without_a_failed_call`†, `an_old_version_that_thaws_does_not_take_the_name_back`†,
  `services_attach_again_after_their_host_restarts`†, `a_busy_service_attaches_again_*`, `services_of_another_user_attach_again_*`.

## The store

**1. A write executes at most once**
- `each_leader_dies`†, `each_leader_freezes_and_wakes_deposed`†,
  `a_request_runs_at_most_once_even_after_it_is_forgotten`.

**2. An acknowledged write is flushed on two of three replicas.**
- `the_power_fails_for_all_three`†, `all_three_die_at_once_*`†, `faults_overlap`†, `faults_overlap_with_*`†,
  `two_old_disks_give_no_answer_*`, `a_running_pair_that_has_lost_recorded_writes_*`, `a_cluster_that_is_restored_whole_*`, `random_faults_have_stewards_stop_no_sound_shard`‡,
  `the_loss_of_a_write_that_was_only_just_acknowledged_is_noticed`, `a_batch_after_a_bad_one_*`, `a_write_that_is_torn_anywhere_*`,
  `logs_that_are_cut_short_or_zeroed_are_not_taken_for_whole`, `two_old_disks_stop_the_shards_until_one_is_put_back`†,
  `two_bad_disks_wait_for_an_operator_if_the_third_remembers_more_of_them`‡,
  `three_empty_disks_deny_no_key_and_are_founded_again_only_by_force`, `a_start_on_an_empty_disk_does_not_hide_*`,
  `a_rolled_back_pair_waits_for_*`‡, `a_rolled_back_pair_loses_nothing_*`‡, `a_rolled_back_pair_that_reboots_*`‡, `a_rolled_back_pair_that_has_just_started_*`,
  `a_rolled_back_pair_does_not_outvote_*`‡, `a_rolled_back_pair_that_has_run_by_itself_*`‡,
  `an_old_disk_with_the_latest_term_*`‡, `restored_images_*`‡, `one_restored_image_*`‡, `a_restored_image_of_a_newcomer_*`‡, `a_restored_leader_that_restarts_*`‡, `an_empty_or_old_disk_between_*`‡,
  `a_whole_disk_that_is_behind_two_logs_*`‡, `a_damaged_disk_of_one_log_*`‡, `the_third_does_not_follow_*`‡, `a_third_that_can_only_listen_*`‡,
  `a_damaged_log_that_is_not_shown_*`‡, `of_two_logs_that_meet_*`, and the model checks `a_third_that_knows_of_no_admission_*`,
  `a_rolled_back_pair_stops_once_it_is_told` and
  `a_rolled_back_pair_that_ran_unheard_*`.

**3. A client's writes to one key apply in the order sent**
- `leaders_die_under_a_flood`†, `leaders_freeze_under_costly_writes`†,
  `a_pipeline_behaves_as_if_each_request_had_waited`, `a_request_runs_at_most_once_even_after_it_is_forgotten`.

**4. A read sees its client's saved writes and never goes backwards**
- `a_hot_key_that_is_being_written_keeps_every_promise_on_reads`, `a_client_that_saw_lost_writes_is_refused_*`, `a_token_of_another_log_*`, `a_token_hides_no_position_*`, `a_write_is_held_against_every_token_*`, `restored_images_answer_no_position_of_the_span_*`‡, `a_sound_position_is_held_*`‡, `an_idle_gateway_keeps_reading_*`, `a_follower_behind_a_queue_*`‡, `a_leader_behind_a_queue_*`‡, `each_leader_is_parted_from_its_followers`†, `each_leader_is_cut_off`†,
  `servers_die_while_every_link_loses_repeats_and_reorders`†, `a_replica_that_wakes_cut_off_*`‡.
- At read copies: `any_mix_*`, and the modules `copies::cases` of the store's simulation and `read_copies` of the cache's tests. No test has a copy's clock run at another rate.

**5. `Busy` on a write means that it never runs.**
- `noreply_writes_outlast_an_outage_*`, `patient_writes_run_once_and_in_order_*`, `leaders_die_under_a_flood`†, `disks_fill_up_one_by_one`†.

**6. A node that comes back with an old, empty or corrupt disk catches up before it votes or answers.**
- `each_server_comes_back_with_an_old_and_an_empty_disk`†, `servers_come_back_with_corrupt_disks`†,
  `a_proof_does_not_vouch_for_an_old_or_empty_disk`†, `a_restored_image_of_a_stopped_server_*`‡, `a_reboot_beside_a_dead_server_waits_for_it`,
  `a_server_that_forgot_does_not_vote_for_one_that_is_behind`†, `a_former_machine_that_can_only_send_*`‡,
  `a_start_on_an_empty_disk_beside_a_full_one_*`‡, and the model check
  `the_shipped_rule_is_safe_and_lets_replicas_back_in` with `every_weaker_rule_is_unsafe`.

**7. Data of another cluster, or from before a shard was begun again, is never served and changes nothing.**
- `a_disk_of_another_cluster_is_refused_*`, `a_client_or_server_with_another_clusters_map_changes_nothing`,
  `a_disk_from_before_the_cluster_was_begun_again_is_set_aside`, `a_server_that_was_trusted_earlier_erases_nothing_*`,
  `writes_that_are_given_up_are_set_aside_and_can_be_exported`, `a_snapshot_from_before_the_cluster_was_begun_again_*`,
  `a_snapshot_of_writes_that_were_given_up_*`, `a_map_from_before_the_founding_*`, `writes_after_a_trust_survive_*`,
  `an_awaited_epoch_outlasts_a_restart_and_an_old_map`, `no_write_is_saved_while_the_installed_map_*`,
  `founding_against_a_server_with_another_map_changes_nothing`,
  `former_servers_set_aside_what_they_saved_as_a_second_shard`, `a_snapshot_of_given_up_writes_is_void_*`‡,
  `an_overruled_pair_that_restarts_*`‡, `an_overruled_pair_stops_for_good_*`‡, `an_overruled_pair_serves_no_client_*`, `an_overruled_pair_is_stopped_by_*`,
  `a_program_that_founds_at_every_start_*`, `a_founding_whose_first_server_died_*`, `a_founding_that_ended_before_*`, `a_leftover_server_does_not_stop_*`,
  `a_server_of_another_cluster_name_or_founding_*`, `random_faults_beside_another_founding_*`‡, `a_folder_is_refused_with_the_map_of_another_founding_*`,
  `a_client_with_the_highest_epoch_*`, `a_client_with_another_epoch_*`, `a_client_with_a_later_roster_*`, `a_client_of_another_founding_*`, `a_client_that_first_learns_its_founding_*`, `a_client_whose_map_names_no_founding_*`,
  `a_leaver_keeps_what_may_be_the_last_copy`, `what_is_set_aside_is_deleted_only_once_*`, `restored_images_never_vouch_*`‡, `a_stopped_servers_folder_and_its_damaged_files_can_be_exported`.

### Staying available

| promise | tests |
|---|---|
| Writes resume within 200 ms of a leader's death. | `writes_resume_within_550_ms_of_a_leader_going_deaf`‡, `leaders_that_die_keep_to_the_promised_times`†, `writes_resume_within_200_ms_of_a_leaders_death_and_the_lead_returns`‡; the † tests print their longest gap |
| A server that restarts or crashes beside a dead one stops no shard. | `a_user_who_takes_the_folders_name_first_*`, `a_restart_beside_a_dead_server_goes_on_and_a_reboot_waits`†, `a_clean_restart_beside_a_dead_server_*`, `a_crash_beside_a_dead_server_*`, `restarts_one_after_the_other_*`‡, `a_restart_beside_a_dead_replica_may_take_any_time`‡, `a_pair_that_restarts_beside_*` |
| An overload, a slow disk or a slow follower leaves 80% of the writes that can be saved, and causes no election. The rest are `Busy` before they reach a log. | all of `crates/store/tests/overload/main.rs`‡ and `crates/store/tests/flood/main.rs`‡, which has `so_is_a_flood_from_a_thousand_callers`‡ and `a_light_load_on_servers_that_wait_for_cpus_is_saved_as_well_as_without_gates`‡, `a_shard_is_not_taken_for_stuck_where_refusals_meet_a_queue`‡, `callers_space_out_a_flood_of_large_writes_until_it_is_over`‡, `a_small_call_of_the_top_rank_that_was_deferred_does_not_wait_out_a_flood_of_large_ones`‡, `a_linearizable_read_waits_at_a_full_gate_and_gives_its_place_back`, `a_flooded_caller_holds_few_writes_and_ends_them_all`, `a_flood_of_writes_has_its_outcomes_within_50_ms` (by hand, on quiet CPUs), `servers_die_and_freeze_in_a_flood_of_writes`† |
| Reads move off a dead or slow replica. | `reads_move_off_a_dead_or_busy_replica`; `oncue bench` on `workloads/faults.toml` measures the SLO |
| A replica catches up, however large and busy its shard. | `large_values_cross_a_slow_link_about_once`‡, `the_lead_does_not_return_while_*`‡, `a_replica_catches_up_while_its_leaders_keep_being_unseated`‡, `leaders_that_die_after_a_sixth_*`‡, `a_leader_that_is_unseated_finishes_*`‡, `a_large_busy_shard_catches_up`†, `a_busy_shard_catches_up_with_one_snapshot_and_refuses_no_write`‡, `writes_that_outrun_a_snapshot_are_slowed_until_it_has_caught_up`‡ |
| Flushes, snapshots and catch-up stay off the polling cores, and disk and memory stay bounded. | `the_log_on_disk_stays_bounded_while_a_replica_is_away`‡, `writes_are_busy_while_snapshots_are_behind_*`, `a_quiet_shards_small_entries_*`, `a_follower_whose_snapshots_are_far_behind_*`‡; `oncue bench` measures the SLO |
| Rot in a running server's log or snapshots is found and mended, and so is a file that is deleted or cut short. | `rot_on_all_three_devices_*`†, `a_scrub_mends_*` |
| Rot in a log destroys none of the sound writes after it. | `rot_in_the_open_log_file_*` |
| An export is whole, or fails. | `an_export_fails_for_just_those_ends_*`, `binary_keys_of_any_length_*` |
| A server never takes another's folder. | `a_used_folder_that_names_no_owner_*`, `a_folder_whose_log_no_longer_names_its_owner_*` |
| A full disk or a reached memory limit refuses writes and loses nothing. Deletes still run. | `a_leader_whose_disk_reaches_its_reserve_*`‡, `deletes_lead_out_of_disks_*`, `at_the_memory_limit_a_delete_*`, `disks_fill_up_one_by_one`†, `the_memory_limit_refuses_writes_and_evicts_nothing`† |
| A [volatile cache](../docs/caches.md#what-a-volatile-cache-promises) gives a client its own write, a later one or a miss. It comes back by itself, and blocks no other cache. | `random_faults_bring_back_no_value_*`‡, `a_volatile_cache_keeps_its_promise_*`, `a_volatile_cache_comes_back_empty_*`, `caches_are_added_with_no_restart_*` |
| A [backup](../docs/backup.md) has each shard as of one moment, with every write that was saved before it began. A cut or damaged one changes nothing. | `a_backup_is_of_one_moment_*`, `a_backup_restores_every_kind_of_key_*`, `every_cut_and_every_changed_bit_is_noticed` |
| Time passes while a shard is down, and a delayed flush erases nothing that was saved after it was due. | `values_expire_on_time_although_*`, `a_flush_that_fell_due_in_*`, `random_outages_are_counted_although_one_wall_clock_jumps`‡, `disks_without_dates_lose_no_key_early_and_no_write_to_a_late_flush`‡ |
| A jump of one server's wall clock expires nothing early. | `one_wall_clock_that_jumps_takes_no_key_early_and_has_no_later_write_flushed`‡, `wall_clocks_jump`†, `changes_of_leader_under_load_do_not_lengthen_a_time_to_live`‡, `random_faults_have_no_value_go_early`‡, `expiry_and_delayed_flushes_follow_log_time` |
| A shard that cannot safely go on says why, and `oncue shard trust` lets it. | `the_chosen_disk_can_be_lost_*`‡, `random_faults_lose_nothing_when_*`‡, `a_log_that_damage_has_cut_back_*`, `an_overruled_log_is_not_trusted_*`, `either_of_two_logs_that_differ_*`, `trust_takes_force_and_the_maps_home`, `an_empty_replica_is_not_trusted_over_an_intact_one`, `a_replica_is_not_trusted_over_a_newcomer_*`, `former_servers_decline_to_be_trusted_while_etcd_is_down`†, `a_shard_that_runs_elsewhere_is_not_trusted_by_an_old_map`, `two_empty_disks_stop_the_shards_until_one_is_put_back`†, `a_stopped_shard_says_why_and_goes_on_once_a_replica_is_trusted` |
| A version is never given to a second value, even if the first was lost or given up. | `versions_of_a_forced_epoch_*`‡, `versions_do_not_repeat_*`‡ |
| A gateway never shows a failed shard as a miss. | `a_dead_shard_is_an_error_and_never_a_miss`, `a_failed_text_read_has_no_reply_*`, `clients_that_connect_again_after_each_failed_read_*` |
| A `noreply` or quiet write is unconfirmed until a fence is answered. | `no_fence_passes_an_unsaved_write_*`, `quiet_meta_writes_pass_no_fence_*`, `no_reply_passes_for_the_success_of_a_quiet_write_*`, `a_flush_that_is_held_up_on_its_way_*`, `a_flushs_delay_counts_from_*`, `a_time_to_live_counts_from_when_its_write_is_read_*`, `a_saved_value_expires_on_time_and_for_good_*`‡, `a_client_that_ends_only_its_own_half_*`, `quiet_tls_writes_that_begin_after_a_hang_up_*`, `a_write_whose_path_outlasts_a_hang_up_*` |
| A dead shard fails only its own requests through a gateway, however they are pipelined. | `a_dead_shard_fails_only_its_own_requests_however_they_are_pipelined`, `a_pipeline_waits_once_however_many_of_its_shards_are_dead`, `dead_shards_are_found_though_*` |
| A bulk load is slowed, and not refused. | `the_window_holds_*`, `a_flush_of_over_half_of_a_timeout_*`, `a_bulk_load_waits_once_*`, `loaders_share_one_window_*`, `a_short_pipeline_and_a_lone_large_value_do_not_wait_*` |
| The binary protocol means what memcached's does, and hides no failure. | `random_binary_requests_get_*`, `a_bad_binary_request_is_skipped_whole_*`, `memccapable_passes` |
| Both gateways have `/metrics` and `/ready`, and stop on SIGTERM even as process 1. The memcached one can let in only its authority's clients. | `a_gateway_is_ready_while_*`, `a_gateway_that_is_process_1_*`, `the_grpc_gateway_counts_its_calls_*`, `with_tls_only_the_authoritys_clients_get_in` |
| A full gateway says `busy` in time, and its other connections hold no request past its timeout. | `a_lone_request_ends_in_time_at_a_full_gateway`, `what_the_threads_cannot_start_in_time_*`, `a_long_pipeline_waits_once_at_a_full_gateway_*`, `a_crowd_that_can_be_served_in_time_is_served_whole`, `what_follows_a_long_line_stays_in_the_socket_*` |
| One connection's large reads fail no small read of another. | `one_connections_large_reads_fail_no_small_read_of_another`, `a_small_batch_does_not_wait_for_a_siblings_*`, `a_large_value_costs_the_small_ones_of_its_shard_no_calls` |
| A gateway's `gat` and meta commands mean what memcached's do, and one client wins each lease. | `a_claim_whose_winner_timed_out_is_released`, `random_commands_get_the_replies_that_memcached_gives`, `of_rival_clients_exactly_one_wins_*`, `no_lease_is_won_twice_*`, `gat_touches_the_very_value_*`, `meta_memcache_works` |
| No part of a rejected write's value runs as a command. | `no_part_of_a_rejected_request_runs_*`, `no_value_runs_after_a_line_that_hides_or_misstates_its_length` |
| A gateway gives the same replies however TCP cuts the requests. | `a_pipeline_gets_the_same_replies_*`, `a_long_pipeline_is_answered_when_a_read_ends_*` |
| A key costs at most 100 bytes of overhead. | `cargo run --release -p oncue-cache --example key_overhead` |

## The fleet

| promise | tests |
|---|---|
| Shards move under load with every promise kept. | `shards_spread_over_new_servers_and_leave_all_their_first_ones`†, `random_moves_under_faults_break_no_promise_and_are_settled`‡, the model check `a_move_is_safe_and_lets_the_newcomer_in` |
| A newcomer is filled before it replaces a healthy replica. | `a_shard_goes_on_when_a_stayer_dies_while_its_newcomer_is_filled`†, `a_move_leaves_a_large_shard_a_replica_short_for_only_a_moment`‡, `a_long_fill_is_called_off_only_to_repair_its_shard` |
| The saved results of writes move too. | `a_retry_gets_its_first_result_from_servers_that_never_saw_the_write`† |
| A move that is interrupted finishes or rolls back. | `a_shard_goes_on_by_itself_if_a_stayer_dies_*`‡, `a_shard_goes_on_whoever_has_heard_*`‡, `the_old_roster_does_not_recover_without_*`‡, `no_one_death_stops_a_move_*`‡, `a_leaver_that_cannot_commit_*`‡, `each_part_in_a_move_dies_*`†, `each_part_in_a_move_is_cut_off_*`†, `every_server_and_etcd_die_in_the_middle_of_a_move`†, `a_move_whose_newcomer_never_comes_is_rolled_back`†, `a_newcomer_that_dies_for_good_*`†, `a_stayer_that_dies_*`† |
| A shard's replicas are in different failure domains. | every † test here, `a_new_map_keeps_racks_apart_and_has_shards_to_grow_into`, `a_server_that_comes_while_replicas_are_leaving_*`‡ |
| A server that is gone has its shards copied again unasked. | `all_the_first_servers_die_for_good_one_by_one_and_are_copied_again_unasked`†, `nothing_is_copied_if_many_are_silent_or_only_the_steward_misses_one`‡, `a_repair_gets_past_newcomers_*`‡ |
| A server whose flush fails exits, and one that stays unready is repaired like a dead one. | `a_server_whose_flush_fails_exits_and_is_repaired`†, `a_server_whose_log_stays_blocked_*`†, `a_server_whose_log_is_blocked_is_not_ready_*`, `a_server_that_catches_up_is_left_alone_*`‡, `a_server_that_waits_for_its_peers_is_left_alone`‡ |
| No move takes a server to its memory limit. | `a_repair_stops_short_of_memory_limits_*`‡, `a_small_server_that_is_added_*`‡, `a_drain_stops_short_of_a_memory_limit_*` |
| `can-stop` fails if stopping the server would stop a shard. | `a_follower_cannot_stop_while_the_other_is_away`, `a_server_can_stop_only_if_*`‡, `a_server_cannot_stop_by_a_map_*`‡, `of_two_servers_of_a_shard_only_one_*`, `one_who_is_told_no_*`, `a_server_that_is_polled_for_ever_*`‡ |
| A command that changes the servers succeeds only if its change holds, and may be run again. A cache can be added by restarts that are gated on `can-stop` and `/ready`. | `a_change_that_is_undone_meanwhile_*`, `an_edit_of_an_old_copy_*`, `an_edit_of_a_copy_from_before_*`, `no_command_changes_a_file_that_was_set_back_*`, `an_edit_may_not_drop_*`, `a_steward_mends_an_etcd_*`, `servers_are_restarted_one_by_one_for_a_new_cache_*`, `an_add_that_waits_for_a_new_cache_*` |
| A shard's former servers never make a second one, whatever their disks hold. | `former_servers_make_a_second_shard_only_if_they_believe_their_map`‡, `former_servers_with_the_first_map_learn_*`, `servers_that_have_all_just_started_*`, `three_proved_starts_*`‡, `former_servers_that_believe_an_old_*`†, `former_servers_make_no_second_shard_while_etcd_is_down`†, `former_servers_do_not_fill_an_empty_etcd_with_their_old_map`†, `former_servers_learn_from_a_shared_file_that_their_shards_have_left`† |
| `/ready` fails while a shard cannot commit. | `a_leader_is_not_ready_while_it_cannot_commit` |
| `/ready` fails on a server that lacks its replicas. | `a_server_that_lost_its_disk_is_not_ready_until_etcd_says_what_it_holds`, `a_server_on_an_old_disk_is_not_ready_*` |
| Losing the map, or a steward, loses no write and holds nothing up. | `a_lost_map_file_is_put_back_*`, `a_frozen_writer_holds_nobody_up_*`, `a_follower_goes_on_with_an_etcd_that_has_silently_*` |
| After a power cut, shards that have all their replicas serve although a few servers do not boot, and no former replica answers. | `shards_that_have_their_replicas_serve_*`, `former_servers_are_stopped_by_the_others_maps_*`, `servers_whose_map_was_set_back_*`, `folders_of_the_last_release_wait_*`, `a_shard_moves_again_only_once_*`, `a_fleet_starts_safely_without_*`, `each_weaker_rule_lets_former_servers_answer` |
| With etcd down, calls go on. | `calls_elections_and_restarts_go_on_while_etcd_is_frozen_or_dead`†, `nodes_restart_and_serve_while_etcd_is_down_*`, `a_power_cut_that_empties_etcd_*`, `an_operators_choice_waits_for_etcd`† |
| A change of the map sends each follower under 5 KB, and an idle one fetches nothing. | `a_follower_is_sent_only_changes_*`, `a_process_that_starts_fetches_only_*`, `etcd_takes_the_map_of_ten_thousand_servers` |
| etcd's size stays bounded with no operator, and a writer that dies leaves the map whole. | `etcds_old_history_is_compacted_*`, `rival_writers_in_etcd_*`, `what_a_dead_writer_left_*`, `a_map_in_one_key_is_converted_*` |
| No one machine's work grows with the fleet's calls. | `etcds_work_grows_with_time_and_not_with_calls`†; the stewards' is [measured](stewards.md) |
| A data folder of format 11 opens whole, and its copies can be exported. | `a_cluster_of_format_11_*`, `a_crash_at_any_step_of_a_conversion_*`, `a_conversion_on_a_full_disk_*` |
| Two hosts use the newest wire version that both speak, and skip frames that they do not know. | `a_pair_agrees_on_its_newest_common_version_*`‡, `rolling_forward_and_back_on_a_bad_wire_*`‡, `frames_and_fields_that_are_not_known_are_skipped`‡ |
| Another wire version, or a disk format that cannot be read, gets a clear error. | `a_server_with_no_version_in_common_*`, `a_server_names_the_sender_and_both_versions_*`, `a_folder_of_another_format_is_an_error_and_is_left_alone`, `a_log_of_another_format_is_left_alone_*` |
| A rolling restart fails no read. | `a_rolling_restart_under_load_fails_no_call`, `a_server_hands_over_the_lead_before_it_stops`, and for the calls that a server sends elsewhere, `crates/oncue/tests/hosts/drain.rs` |

## Names

| promise | tests |
|---|---|
| Adding, draining and killing replicas fails no read, and needs no restart. | `replicas_in_etcd_are_added_drained_and_killed_*`, `a_file_adds_and_removes_replicas_*`, `calls_reach_all_of_two_hundred_replicas_*`, `a_read_gets_past_five_dead_replicas`, `a_call_reaches_the_one_replica_of_eight_*`, `a_read_that_the_others_decline_*`, `a_killed_replica_whose_address_another_service_takes_*` |
| A host runs no call for a name or a shard that is not its own, and callers agree on the number of shards. | `a_host_at_a_reused_address_*`, `a_stateless_host_answers_only_to_its_own_name`, `a_host_declines_the_shards_*`, `an_address_that_dns_now_gives_*`, `a_caller_that_starts_while_the_number_of_shards_changes_*`, `callers_take_up_a_smaller_number_*`, `the_hosts_of_a_count_that_callers_have_left_*`, `a_host_that_restarts_with_a_count_*`, `callers_go_back_to_a_count_*`, `no_two_callers_are_answered_under_different_shard_counts`, `a_host_behind_a_nat_*`, `a_process_that_is_attached_to_two_hosts_*` |
| A host stays listed for as long as its announcement is kept, and changes reach callers past a silent DNS server or member of etcd. | `a_host_that_replaces_its_announcement_*`, `a_host_announces_itself_again_*`, `a_change_of_the_file_reaches_callers_*`, `a_change_reaches_a_caller_whose_member_*` |
| While etcd or DNS is down, calls go on with what was last known. | `reads_go_on_while_etcd_is_frozen_*`, `a_dns_name_of_many_addresses_*`, `hosts_that_lapse_are_forgotten_only_*`‡ |

## gRPC and tokio

| promise | tests |
|---|---|
| Generated tonic code keeps its metadata, statuses, interceptors and messages of 4 MiB. | `a_burst_of_the_largest_messages_*`, `metadata_passes_both_ways_*`, `a_status_keeps_*`, `messages_of_4_mib_*` |
| A stream gives its messages in order and at most once, bounds what a slow reader holds, and ends with an error if its host dies. | `every_byte_comes_once_and_in_order_*`, `a_restart_or_a_cut_ends_both_sides_*`, `readers_that_wait_for_an_hour_*`, `each_side_gives_up_on_one_that_has_gone_*`, `a_server_stream_has_its_metadata_*` |
| Deadlines are kept, and reach nested calls. A call that has none ends within 50 ms. | `a_call_that_sets_no_deadline_*`, `a_grpc_call_with_no_deadline_*`, `a_call_that_sends_no_message_*`, `a_channel_in_a_handler_keeps_*`, `a_clients_deadline_takes_the_place_*`, `a_call_that_is_out_of_time_*`, `a_write_that_was_never_sent_*`, `a_call_has_the_shortest_timeout_that_was_set`, `a_read_that_waits_past_its_deadline_is_dropped`, `a_nested_call_has_its_parents_rank_*`, `a_handler_that_spares_some_time_answers_in_part` |
| A method runs at most once unless it is listed as a read. | `methods_are_writes_unless_listed_as_reads`, `grpc_reads_go_on_and_writes_run_at_most_once_while_hosts_die` |
| A method runs only under its own name. | `a_method_is_not_reached_by_another_name` |
| A write that has run never ends as `UNAVAILABLE` while its connection stands. | `a_write_that_has_run_never_passes_unavailable_on_*`, `a_gateway_that_stops_delivers_the_last_*`, `a_write_that_outlasts_its_gateway_*`, `calls_that_cross_the_last_go_away_*`, `a_client_whose_tables_outgrow_*`, `a_slow_reader_that_is_cut_off_*`, `a_write_whose_response_has_begun_*`, `calls_are_reset_if_*`, `a_gateway_that_stops_waits_*`, `messages_for_a_call_that_was_refused_*`, `calls_with_too_much_metadata_*`, `empty_frames_do_not_cost_*`, `a_client_is_asked_to_leave_*`, `a_write_that_has_run_is_not_unavailable_*`, `a_writes_own_unavailable_*`, `a_write_that_has_run_passes_no_unavailable_*` |
| A nested refusal becomes `Busy` only where its handler says that it has changed nothing. | `a_nested_busy_is_passed_on_*`, `a_nested_refusal_is_a_refusal_only_*` |
| Handlers can use tokio, and hold no core while they wait. | `handlers_use_the_tokio_*`, `its_handlers_use_tokio`, `handlers_that_wait_for_redis_hold_no_core` |
| The gRPC gateway's clients take bounded memory. | `a_grpc_hoarder_is_refused_and_others_are_served`, `calls_that_are_given_up_take_bounded_memory_*`, `a_client_has_a_bounded_number_of_calls_*`, `statuses_that_are_not_read_*`, `a_refusal_quotes_little_*`, `refusals_that_many_connections_leave_unread_*`, `a_client_that_pauses_at_a_full_gateway_*`, `a_client_with_large_tables_*`, `a_client_whose_tables_outgrow_*`, `a_silent_client_with_a_call_open_*`, `a_grpc_call_keeps_nothing_*` |
| A client of that gateway which is silent, gone or not reading loses its place. | `an_idle_client_makes_way_*`, `a_client_that_takes_no_response_is_cut_off`, `a_client_that_takes_only_its_small_responses_*`, `a_client_that_reads_no_status_*`, `a_connection_that_never_finishes_its_preface_*` |

## Operating, and mistakes

| promise | tests |
|---|---|
| One line gives a program's host `/metrics`, `/ready`, a drain on SIGTERM and a row in `oncue top`. | `an_operated_host_*`, `lanternway_builds_whole_pages_*` |
| A missing or wrong secret does not look like a dead server, and `cluster status` never advises draining for it. | `a_missing_secret_a_wrong_one_*`, `a_wrong_secret_is_told_from_a_dead_server_*` |
| A deadline that is longer than the default timeout is honoured. | `a_deadline_takes_the_place_of_*` |
| A clean start logs no warning. | `a_cluster_that_is_started_by_hand_logs_no_warning`, `lanternway_builds_whole_pages_*` |
| A host that was built without optimisation says so, once, when a call fails. | [Measured](mistakes.md), not tested. |

## Security

| promise | tests |
|---|---|
| Whoever lacks the secret can neither read nor alter a message. | `a_recording_shows_nothing_*`, `any_changed_bit_or_length_is_rejected` |
| Beyond loopback, etcd is reached only with TLS and a login, which is renewed. | `beyond_loopback_etcd_needs_*`, `servers_follow_the_map_through_tls_*`, `each_refusal_by_etcd_*`, `an_expired_token_and_a_changed_password_fail_no_call` |
| A stranger's datagram runs no handler and draws no reply. | `another_secret_another_version_and_noise_*`, `on_the_direct_path_noise_draws_nothing_*` |
| A recording never runs a write again, and no nonce repeats. | `old_datagrams_are_played_again_across_restarts`†, `no_nonce_is_used_twice_through_restarts_and_replays`‡ |
| A restored memory image exits when the hypervisor tells of it, and repeats no nonce. | `a_restored_host_runs_and_answers_nothing_more_*`, `a_restored_host_exits_*`, `a_restored_server_exits_under_load_*`, `the_generation_follows_*`, `each_send_of_one_session_has_a_new_salt`, `every_bit_of_the_salt_changes_the_nonce`, `copies_whose_kernels_repeat_themselves_*` |
| What oncue makes on disk is its owner's alone, and [another user's folder, secret or lock](../docs/security-reference.md#files) is refused. | `all_that_a_cluster_keeps_on_disk_*`, `a_folder_that_another_user_has_made_*`, `what_another_user_has_laid_*`, `neither_side_uses_a_socket_*`, `nothing_is_emptied_through_a_link` |
| HTTP clients hold at most 128 descriptors, and one that takes no answer for 30 s is closed. | `a_crowd_that_comes_at_once_*`, `a_client_that_is_silent_trickles_*`, `idle_http_connections_*` |
| With [credentials](../docs/security.md#credentials), a handler runs only for a workload that the policy lists, and no workload can call another under a false name. | `a_callee_is_sent_no_call_*`, `a_handler_knows_its_caller_*`, `an_unlisted_or_renamed_credential_runs_no_handler`, `a_workloads_key_opens_nothing_*`, `notes_are_taken_only_from_*` |
| Rotating the secret fails no call. | `a_rotation_under_load_fails_no_call_and_shuts_the_old_secret_out`, `a_step_that_is_repeated_*` |
| A broken peer holds at most half of any of a lane's tables. | all of `crates/proto/tests/protocol/broken_peers.rs`‡ |
| A gateway's clients take bounded memory. | `hoarders_take_bounded_memory_and_are_cut_off`, `hoarders_that_come_at_once_*`, `a_value_is_charged_for_before_it_comes`, `one_connection_gets_no_more_than_half_*`, `ten_thousand_connections_are_served_and_the_next_is_told`, `a_get_that_waits_for_its_client_does_not_keep_its_line`, `idle_connections_keep_nothing_of_their_writes` |
| A memcached client that is silent, gone or not reading keeps no other out for over 30 s and a timeout. | `a_silent_client_is_watched_and_loses_its_seat_only_to_a_newcomer` |

## Measured at the limits

- For the 50 ms, the caller's process has to be running, so a stall of its machine adds to the time. One such stall is the first touch of memory on a virtual machine: a new gateway's
  first `get` of 10,000 keys [took up to 108 ms](gateway-pipelines.md#how-much-to-read) before it stopped taking huge pages. A caller that is suddenly offered twenty times
  what its own cores can start comes close: with twice as many busy threads as CPUs, outcomes took up to 48 ms. On virtual machines with a timeout of 45 ms, they took up to 50.1 ms, and 85 while others took up to 30% of their time.
- In a fleet of 1,000, [making and sending 270 reads](cheap-pages.md) took 0.2 ms of one core. A page whose own thread stalls while making it is late whatever the transport does.
- The largest message takes 3.7 ms of a 10 Gbit/s link, and more of a floating core.
- Of random bursts that an ideal scheduler would finish in 70% of their timeout, most of them
  close to that line, 6% have a hole in simulation, and 29% on real floating cores. Of those that it would finish in half, next to none do.
  The worst mix handlers of milliseconds with a service that needs the whole link. [The journal](bursts.md) has the causes.
- Of pages that each take half of their timeout, four fifths of the capacity are whole in a simulated overload.
- An attached service starts a large request late by up to 8 ns for each byte.
- [60,000 writes a second](write-rate.md) is for a server that follows no busy shard, and 99.9% within 10 ms held in only some runs, and not while a replica caught up.
- An idle session is refused after 262,144 spans. A gateway reads from each shard every minute, so that it never is.

## What the tests leave out

- The model is a bounded check, and leaves out snapshots, unflushed writes and timers. No test has used a full disk on a
  copy-on-write file system, monotonic clocks that drift apart, or a real hypervisor. Raft's messages are fuzzed only as far as their decoding.
- The callers in the tests of names, and in the first test of a rolling restart, are patient, so they show only that every answer is right.
- This release speaks one wire version, so the tests make up the next.
- gRPC is checked with real processes and a second client by `cargo xtask interop`.

## The checker

`crates/history` shares no code with what it checks, and `oncue bench` uses it too. `each_planted_bug_is_named` plants
eleven bugs in a toy store, and requires the right promise to be named for each. Writes of every kind and linearizable
reads also go to the porcupine checker, where a timeout may take effect at any later time and a search that gives up is
a failure.
