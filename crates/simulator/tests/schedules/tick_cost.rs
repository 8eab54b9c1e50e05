//! The signatures and messages that one tick takes.

use crate::support::*;
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_protocol::Claim;
use vumara_simulator::Delivery;

/// The liars' echoes complete the first five. The sets of the correct owners are then notarized one
/// echo apart, which must not split a replica's vote for them, or its relay.
#[test]
fn early_echoes_of_liars_cause_one_yes_vote_and_one_relay() {
    let mut cluster = Cluster::start_loaded(create_site_config(20, &[X, Y]));
    cluster.begin_attack(&[X, Y], PeerFault::Adaptive(Strategy::BEST_KNOWN));
    cluster.run_for_ms(1_000);
    cluster.set_filter(&[], |_, _, _| Delivery::Deliver);
    cluster.run_for_ms(1_000);
    for (signer, recipient) in [(A, C), (C, E), (E, A)] {
        let statements = cluster.log.list_statements(signer);
        let count_claims = |is_counted: fn(&Claim) -> bool| {
            (statements.iter().filter(|held| is_counted(&held.claim))).count()
        };
        let tick_count = count_claims(|claim| matches!(claim, Claim::Echo(_)));
        let vote_count = count_claims(
            |claim| matches!(claim, Claim::Votes { ballot: 1, yes, .. } if !yes.is_empty()),
        );
        let relays = cluster.log.select_all(|from, to, message| {
            let is_relay = get_statements(message).len() > 1 && !has_vote(message);
            (is_relay && (from, to) == (signer, recipient)).then_some(())
        });
        assert!(
            tick_count > 30 && vote_count.max(relays.len()) <= tick_count + 3,
            "signer={signer} tick_count={tick_count} vote_count={vote_count} relay_count={}",
            relays.len()
        );
    }
    cluster.finish();
}
