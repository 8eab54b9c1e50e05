//! Expected failures: what no recovery and no recovery key can prevent. `journal/bugs` has the arguments.

use vumara_config::{StatementLog, read_statements};

use super::*;
use crate::{replace_recovery_keys, sign_last_statement};

#[test]
#[should_panic(expected = "the certified closure is lost")]
fn three_intact_logs_keep_a_closure_that_two_of_them_hide() {
    let fixture = Fixture::create();
    // Replicas 0, 1 and 4 to 6 have finalized height 5. The first two have reverted, and replica 2 lagged.
    let survivors = fixture.write_quorum("survivor", &fixture.list_records(1..=4));
    let report = fixture.recover_from(&survivors.each_ref(), false).unwrap();
    let snapshot = fixture.restore_genesis(&report.cluster).export_snapshot();
    let has_closure = (snapshot.unwrap().restrictions.iter()).any(|it| it.id == RestrictionId(5));
    assert!(has_closure, "the certified closure is lost");
}

#[test]
#[should_panic(expected = "replaced keys have moved the device")]
fn a_device_that_missed_a_replacement_refuses_a_manifest_of_the_old_keys() {
    let fixture = Fixture::create();
    let (config, forged) = (&fixture.cluster.config, fixture.sign_manifest(1));
    let log = StatementLog::load(config).unwrap().unwrap();
    let key_files = fixture.list_key_files("", &[0, 1]);
    replace_recovery_keys(config, &log, &key_files, &fixture.get_path("new")).unwrap();
    let mut informed = log.clone();
    assert!(informed.add_verified(read_statements(&fixture.get_path("new/recovery.bin")).unwrap()));
    assert!(informed.state().verify_statement(&forged).is_err());
    let result = log.state().verify_statement(&forged);
    assert!(result.is_err(), "replaced keys have moved the device");
}

#[test]
#[should_panic(expected = "the abandoned manifest is valid")]
fn one_stolen_key_does_not_complete_an_abandoned_manifest() {
    let fixture = Fixture::create();
    let options = fixture.create_options("a", 4, fixture.list_key_files("", &[0]));
    fixture.recover_into("a", &options).unwrap();
    sign_last_statement(&fixture.get_path("a"), &fixture.list_key_files("", &[1])).unwrap();
    let epoch = fixture.follow_statements("a").epoch;
    assert!(epoch == 0, "the abandoned manifest is valid");
}
