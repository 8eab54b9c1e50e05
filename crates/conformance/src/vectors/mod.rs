//! Conformance vectors. Every expected value was written from the specification.
//!
//! On a straight line, block `i` has the forward segment `2i` and the backward segment `2i + 1`.

mod areas;
mod dispatchers;
mod events;
mod faults;
mod listings;
mod passages;
mod queue;
mod restrictions;
mod sensors;
mod serials;
mod switches;
mod trains;

pub use areas::*;
pub use dispatchers::*;
pub use events::*;
pub use faults::*;
pub use listings::*;
pub use passages::*;
pub use queue::*;
pub use restrictions::*;
pub use sensors::*;
pub use serials::*;
pub use switches::*;
pub use trains::*;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, Configuration, Constructor, Layout, Obstacle, Restriction,
    RestrictionId, Succession, TrainId,
};

use crate::fixture::{Fixture, Subject, build_blocks};

/// A script that panics if its subject deviates from the specification.
pub type Vector = fn(Subject);

/// Runs `vector` twice: uninterrupted, and with a restore from the snapshot before every input.
pub fn run_vector(vector: Vector, restore: Constructor) {
    for restarts in [false, true] {
        vector(Subject { restore, restarts });
    }
}

/// Invokes the macro `$callback` with the names of all vectors.
#[macro_export]
macro_rules! for_all_vectors {
    ($callback:ident) => {
        $callback! {
            newest_report_replaces_a_later_dated_one
            clear_report_too_far_ahead_is_disturbed
            request_is_judged_at_the_later_time
            only_clear_reports_expire
            clocks_advance_monotonically
            extreme_batch_times_are_ordinary
            snapshot_lists_recent_releases
            snapshot_has_the_specified_bytes
            request_checks_run_in_order
            registration_checks_blocks_in_path_order
            longest_path_is_granted
            move_shortens_reroutes_and_reverses
            retained_prefix_may_wrap_around_a_ring
            extension_ends_at_a_marked_segment
            obstacles_have_a_precedence
            released_block_needs_a_later_clear
            reply_has_the_specified_bytes
            silent_train_keeps_its_blocks
            imposition_checks_run_in_order
            closure_is_in_force_without_holders
            closures_overlap
            stops_take_no_block_from_a_train
            lowest_speed_limit_applies
            lift_deletes_its_proposals
            restrictions_are_listed_in_pages
            block_query_shows_all_restrictions
            restrictions_follow_a_reconfiguration
            permit_checks_run_in_order
            permit_overrides_only_unknown
            permit_is_good_for_one_passage
            held_block_stays_on_sight_until_its_release
            permit_limit_includes_held_blocks
            delayed_command_confirms_no_newer_proposal
            removal_takes_two_steps
            reinstatement_cancels_a_removal
            key_revocation_frees_no_block
            confirmation_needs_another_dispatcher_within_the_window
            command_timestamps_only_shorten_the_window
            proposals_have_a_quota
            proposals_are_ordered_by_value
            passage_checks_run_in_order
            stuck_sensor_is_passed_once
            passage_overrides_no_holder_and_no_early_clear
            train_registers_on_a_failed_sensor
            closure_is_not_in_force_while_a_passage_admits_a_train
            engineering_train_enters_only_the_named_closure
            lift_ends_the_exemption_from_a_closure
            ceiling_outlasts_withdrawal_until_release
            split_reserves_blocks_for_the_receiver
            join_survives_the_receivers_older_requests
            rescue_takes_the_blocks_of_a_removed_train
            reservation_ends_with_its_passage
            text_is_bounded_and_printable
            names_are_unique
            reasons_last_as_long_as_their_restrictions
            trains_are_listed_in_pages
            proposals_are_listed_in_pages
            passage_has_the_specified_bytes
            serial_names_one_object
            command_without_a_serial_needs_an_older_object
            stalled_command_applies_to_no_later_object
            outage_expires_proposals
            released_block_goes_to_the_oldest_ticket
            ticket_lapses_unless_it_is_renewed
            only_a_working_sensor_is_unconfirmed
            train_enters_only_at_a_border
            path_leaves_and_returns_at_borders
            claim_delays_later_trains_and_wait_does_not
            widened_claim_takes_the_holders_to_be_passing
            dispatchers_direct_a_train_that_waits_at_a_border
            deregistration_needs_no_held_block
            release_keeps_orders_and_unused_passages
            unused_block_keeps_its_passage_unless_withdrawn
            permit_and_passages_are_withdrawn_separately
            guest_only_queries_stops_and_lifts_its_own_stops
            overtaken_train_claims_its_free_blocks
            claim_expires_behind_a_parked_train
            restricted_train_claims_nothing
            claim_does_not_apply_to_an_awaited_train
            stopped_train_gets_no_extension
            no_extension_enters_a_stopped_block
            opposite_yield_order_replaces_the_first
            claim_does_not_apply_to_an_awaited_leader
            yield_order_puts_the_leader_first
            only_the_train_releases_a_recalled_block
            recall_ends_when_the_front_enters_the_block
            session_opening_withholds_the_held_blocks
            continued_session_withholds_nothing
            closure_on_occupied_track_is_not_in_force
            change_retires_only_protected_blocks
            change_limits_inherited_blocks
            stop_order_follows_successions
            recovery_stops_all_trains
            recovered_path_is_unconfirmed_until_an_accepted_request
            recovery_fences_each_block_from_its_first_report
            reply_has_the_line_speed
            train_is_permitted_once_its_switch_is_proven
            command_in_transit_prevents_a_proof
            command_waits_for_a_vacant_block
            registration_cancels_a_movement
            old_proof_is_unconfirmed
            old_proof_of_an_occupied_block_is_an_unconfirmed_stop
            old_observation_suppresses_no_command
            misaligned_block_is_recalled_and_then_commanded
            block_that_awaits_its_command_is_not_withheld
            second_move_keeps_the_deferred_one
            closure_cancels_a_deferred_move
            move_in_a_closure_is_never_deferred_for_a_repair
            move_in_a_closure_waits_for_no_lift_or_report
            recall_and_new_grant_command_a_held_switch
            clamp_replaces_the_detection
            control_begins_without_a_movement
            controller_is_no_second_dispatcher
            contradicted_clamp_is_deleted
            stop_of_a_recovery_defers_switch_commands
            clamp_deletes_the_proposals_for_its_switch
            release_cancels_a_movement
            deferred_command_ends_if_its_positions_are_shown
            recovery_renumbers_switch_commands
            cambrian_restart_keeps_restrictions
            hong_kong_failover_keeps_crossing_conflicts
            wmata_false_clear_under_a_train_frees_nothing
            sellheim_release_of_an_occupied_block_frees_nothing
            sumo_conflicting_requests_in_one_batch_get_one_grant
            stalled_batch_time_does_not_make_an_old_clear_fresh
            train_under_removal_gets_no_renewal
            authority_from_before_a_release_cannot_be_renewed
            session_opening_does_not_renew_a_removed_train
            fast_batch_time_does_not_complete_a_removal
            future_clear_from_a_dead_sensor_never_matures
        }
    };
}

macro_rules! define_table {
    ($($name:ident)*) => {
        /// Every vector with its name.
        pub const ALL: &[(&str, Vector)] = &[$((stringify!($name), $name)),*];
    };
}
for_all_vectors!(define_table);

/// Builds a passing loop and a diamond crossing. The numbers below are forward segments.
///
/// ```text
/// block 0   block 1    blocks 2, 3   block 4     block 5   block 6 (crossing)
///            /- 2 ------- 6 -------- 10 -\
///    0 -----<                             >------ 14 ------ 16
///            \- 4 ------- 8 -------- 12 -/
///                                      block 7: 20 -> 18 (across block 6)
/// ```
fn build_junction() -> Layout {
    Layout::from_links(&[
        &[(0, 1)],
        &[(1, 2), (1, 3)],
        &[(2, 4)],
        &[(3, 5)],
        &[(4, 6), (5, 6)],
        &[(6, 7)],
        &[(7, 8), (9, 10)],
        &[(11, 9)],
    ])
    .expect("the layout is valid")
}

/// Returns the configuration of `fixture` with a straight line of `block_count` blocks.
fn extend_line(fixture: &Fixture, block_count: u32) -> Configuration {
    Configuration {
        layout: Layout::straight_line(block_count).into(),
        ..fixture.configuration.clone()
    }
}

fn build_succession(
    retired: u32,
    successors: impl IntoIterator<Item = u32>,
    is_complete: bool,
) -> Succession {
    Succession {
        retired: BlockId(retired),
        successors: build_blocks(successors),
        is_complete,
    }
}

fn list_forward_segments(blocks: std::ops::Range<u32>) -> Vec<u32> {
    blocks.map(|block| 2 * block).collect()
}

fn obstruct(block: u32, obstacle: Obstacle) -> AuthorityEnd {
    AuthorityEnd::Obstructed {
        block: BlockId(block),
        obstacle,
    }
}

fn obstruct_by_train(block: u32, holder: u32) -> AuthorityEnd {
    obstruct(
        block,
        Obstacle::Held {
            holder: TrainId(holder),
        },
    )
}

fn obstruct_by_closure(block: u32, id: u32) -> AuthorityEnd {
    obstruct(
        block,
        Obstacle::Closed {
            id: RestrictionId(id),
        },
    )
}

fn close_blocks(blocks: impl IntoIterator<Item = u32>) -> Restriction {
    Restriction::Closure {
        blocks: build_blocks(blocks),
    }
}

fn limit_speed(blocks: impl IntoIterator<Item = u32>, speed_kmh: u16) -> Restriction {
    Restriction::SpeedLimit {
        blocks: build_blocks(blocks),
        speed_kmh,
    }
}

fn lift_restriction(id: u32) -> Command {
    Command::Lift {
        id: RestrictionId(id),
    }
}

fn permit_on_sight(train: u32, blocks: impl IntoIterator<Item = u32>) -> Command {
    Command::PermitOnSight {
        train: TrainId(train),
        blocks: build_blocks(blocks),
    }
}

const BEGIN_REMOVAL: Command = Command::BeginRemoval { train: TrainId(0) };
const COMPLETE_REMOVAL: Command = Command::CompleteRemoval { train: TrainId(0) };
const REINSTATE_TRAIN: Command = Command::ReinstateTrain { train: TrainId(0) };
