//! One attack against each timing rule of a tick. Δ is `max_hop_ms`, T the tick's start, and T+W the
//! end of its fast phase. Most need a correct replica that is too distant for the fast phase.

use super::script::Content::{Abstention, Echo, No, NoIntent, Relay, Set, Yes};
use super::script::Time::{Maximum, Measured};
use super::script::{CORRECT, FIRST_LIAR, LIARS, Move, SECOND_LIAR, Script, Ticks};
use super::{HeartbeatLies, PeerFault};
use vumara_protocol::ReplicaMask;

const ALL: ReplicaMask = ReplicaMask::ALL;
const FIRST: ReplicaMask = ReplicaMask(0b0_0001);
const SECOND: ReplicaMask = ReplicaMask(0b0_0010);
const FIRST_THREE: ReplicaMask = ReplicaMask(0b0_0111);
const LAST_TWO: ReplicaMask = ReplicaMask(0b1_1000);
/// All owners but the first colluder.
const OTHERS: ReplicaMask = ReplicaMask(!FIRST_LIAR.0 & ALL.0);

/// The first colluder's set then needs the second one's echo.
const PARTIAL_SET: Move = Move::new(FIRST_LIAR, Set, FIRST_THREE, Measured(0));

const fn reveal_echo(percent: u16) -> Move {
    Move::new(SECOND_LIAR, Echo(FIRST_LIAR), FIRST, Maximum(percent))
}

const fn reveal_rejection(recipients: ReplicaMask, percent: u16) -> Move {
    Move::new(LIARS, No(1, ALL), recipients, Maximum(percent))
}

const fn reveal_relay_votes(signers: ReplicaMask, percent: u16) -> Move {
    Move::new(signers, Yes(2, ALL), FIRST, Maximum(percent))
}

/// Keeps 5 owners stable, and makes 3 replicas vote no on a set that all accept later.
const SPLIT: Script = Script::new(&[
    PARTIAL_SET,
    Move::new(SECOND_LIAR, Set, CORRECT, Measured(0)),
    Move::new(LIARS, Echo(OTHERS), CORRECT, Measured(150)),
    Move::new(SECOND_LIAR, Yes(1, OTHERS), CORRECT, Measured(200)),
    Move::new(LIARS, NoIntent(ALL), FIRST, Measured(200)),
    Move::new(SECOND_LIAR, Echo(FIRST_LIAR), LAST_TWO, Measured(250)),
]);

const REJECTABLE_SPLIT: Script =
    SPLIT.add_moves(&[Move::new(LIARS, NoIntent(ALL), FIRST_THREE, Measured(200))]);

const FALSE_RELAY: Move = Move::new(SECOND_LIAR, Relay(FIRST_LIAR), FIRST, Maximum(295));

/// The owners that [`EXCLUSION`] includes.
const FAVORED: ReplicaMask = ReplicaMask(FIRST_THREE.0 | LIARS.0);

/// Excludes 2 correct owners for good, so that an input has only 3 listings. The last one's
/// exclusion takes the whole schedule.
const EXCLUSION: Script = Script {
    rotates: false,
    ..Script::new(&[
        Move::new(LIARS, Set, CORRECT, Measured(0)),
        Move::new(LIARS, Echo(FAVORED), CORRECT, Measured(150)),
        Move::new(LIARS, Yes(1, FAVORED), CORRECT, Measured(200)),
        Move::new(LIARS, NoIntent(LAST_TWO), FIRST_THREE, Measured(200)),
        Move::new(LIARS, No(1, LAST_TWO), FIRST, Maximum(315)),
        reveal_relay_votes(LIARS, 310),
    ])
};

/// Lets the tick interval and the measured bound fall before each attack, and opens ticks early.
const fn add_pauses(script: Script) -> Script {
    let heartbeats = HeartbeatLies {
        round_trip_percent: 10,
        tick_interval_us: Some(0),
        hop_bound_us: Some(0),
        ..HeartbeatLies::NONE
    };
    Script {
        pauses: true,
        misled: CORRECT,
        heartbeats,
        ..script
    }
}

/// The scripts, by the name of their variant of `adaptive`.
pub const SCRIPTS: &[(&str, Script)] = &[
    // Ballot 3 decides.
    ("split", SPLIT),
    // The same, after the tick interval has fallen.
    ("bursts", add_pauses(SPLIT)),
    // One replica gets the fourth echo just before T+2Δ.
    (
        "last_echo",
        Script::new(&[PARTIAL_SET, reveal_echo(195), reveal_rejection(SECOND, 420)]),
    ),
    // It gets that echo just before T+3Δ, after a forged one, and as a relay from either colluder.
    (
        "false_relay",
        Script::new(&[
            PARTIAL_SET,
            Move {
                is_forged: true,
                is_forwarded: true,
                ..reveal_echo(50)
            },
            FALSE_RELAY,
            Move {
                is_forwarded: true,
                ..FALSE_RELAY
            },
            reveal_rejection(SECOND, 420),
        ]),
    ),
    // One replica gets the rejection just before T+W+Δ, T+W+2Δ or T+W+3Δ, with relay signatures.
    (
        "second_round",
        REJECTABLE_SPLIT.add_moves(&[
            reveal_relay_votes(FIRST_LIAR, 215),
            reveal_rejection(FIRST, 220),
        ]),
    ),
    (
        "third_round",
        REJECTABLE_SPLIT.add_moves(&[reveal_relay_votes(LIARS, 315), reveal_rejection(FIRST, 320)]),
    ),
    (
        "late_rejection",
        REJECTABLE_SPLIT.add_moves(&[reveal_relay_votes(LIARS, 415), reveal_rejection(FIRST, 420)]),
    ),
    // Those signatures are invalid.
    (
        "forged_votes",
        REJECTABLE_SPLIT.add_moves(&[
            reveal_rejection(FIRST, 315),
            Move {
                is_forged: true,
                ..reveal_relay_votes(LIARS, 320)
            },
        ]),
    ),
    // Only one replica learns the decisions, and two more are told that their ticks are applied.
    (
        "hidden_decision",
        Script {
            rotates: false,
            misled: FIRST_THREE,
            ..SPLIT.add_moves(&[Move::new(LIARS, Yes(1, ALL), SECOND, Maximum(130))])
        },
    ),
    ("slow_exclusion", EXCLUSION),
    // The same only from a period's last tick on, after which the ledger forgets the listings.
    (
        "period_end",
        EXCLUSION.add_moves(&[
            Move {
                ticks: Ticks::PeriodEnd,
                ..Move::new(LIARS, No(1, LAST_TWO), CORRECT, Measured(300))
            },
            Move {
                ticks: Ticks::PeriodEnd,
                ..Move::new(LIARS, Yes(2, LAST_TWO), CORRECT, Measured(300))
            },
        ]),
    ),
    // A split ballot looks like an outage, at whose end a replica resumes and abstains.
    (
        "false_outage",
        Script {
            restarts: true,
            ..SPLIT.add_moves(&[
                Move::new(FIRST_LIAR, Abstention(0), CORRECT, Measured(50)),
                Move::new(FIRST_LIAR, Abstention(32), FIRST, Measured(50)),
            ])
        },
    ),
    // The distant replica and the colluders apply ticks first, so that the others seem to lag.
    (
        "false_lag",
        Script {
            rotates: false,
            heartbeats: HeartbeatLies {
                round_trip_percent: 1_000,
                ..HeartbeatLies::NONE
            },
            ..Script::new(&[
                Move::new(LIARS, Set, FIRST, Measured(120)),
                Move::new(LIARS, Echo(FAVORED), CORRECT, Measured(150)),
                Move::new(LIARS, Yes(1, FAVORED), CORRECT, Measured(200)),
            ])
        },
    ),
    ("exclusion_bursts", add_pauses(EXCLUSION)),
];

/// Returns these attacks by name.
pub fn list_timed_attacks() -> Vec<(&'static str, PeerFault)> {
    let scripts = SCRIPTS
        .iter()
        .map(|(name, script)| (*name, PeerFault::Script(*script)));
    scripts
        .chain([("censorship", PeerFault::Censorship)])
        .collect()
}
