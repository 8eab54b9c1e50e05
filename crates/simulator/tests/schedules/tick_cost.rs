//! The signatures and messages that one tick takes.

use crate::support::*;
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_consensus::message::Message;
use vumara_protocol::Claim;
use vumara_simulator::Delivery;

/// The liars' echoes complete the first five. The sets of the correct owners are then notarized one
/// echo apart, which must not split a replica's vote for them, or its relay. The relay leaves with
/// the vote, and not before its sync.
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
        let messages = (cluster.log).select_all(|from, to, message| {
            ((from, to) == (signer, recipient)).then(|| message.clone())
        });
        let is_relay = |message: &Message| get_statements(message).len() > 1 && !has_vote(message);
        let relay_count = messages.iter().filter(|message| is_relay(message)).count();
        assert!(
            tick_count > 30 && vote_count.max(relay_count) <= tick_count + 3,
            "signer={signer} tick_count={tick_count} vote_count={vote_count} relay_count={relay_count}"
        );
        let early_relays = messages.iter().enumerate().filter(|(index, relay)| {
            let is_its_vote = |held: &Message| has_vote(held) && get_tick(held) == get_tick(relay);
            is_relay(relay) && !messages[..*index].iter().any(is_its_vote)
        });
        let early_count = early_relays.count();
        assert!(
            early_count <= 3,
            "signer={signer} early_count={early_count}"
        );
    }
    cluster.finish();
}
