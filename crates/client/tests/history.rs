//! A client shows its highest certificate to a replica whose history may lack it.

mod support;

use support::*;
use vumara_protocol::frame::HistoryFrame;

#[test]
fn certificate_is_shown_once_and_only_to_a_replica_that_may_lack_it() {
    // By how much the two heights are below the certificate's.
    for (start_lag, execution_lag, uptime_ms, is_expected) in [
        (1, 0, 60_000, false),
        (1, 1, 60_000, true),
        (1, 0, 500, true),
        (0, 0, 0, false),
    ] {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        let height = mock.request_path(train, &[0]).height;
        mock.run_for(1_000 * MS);
        let mut bytes = Vec::new();
        let frame = HistoryFrame {
            start_height: height - start_lag,
            executed_height: height - execution_lag,
            uptime_ms,
        };
        (0..2).for_each(|_| frame.write_frame(&mut bytes));
        mock.send_raw_bytes(0, &bytes);
        mock.run_for(MS);
        let shown = Vec::from_iter(
            mock.shown_certificates
                .iter()
                .map(|it| (it.answer.height, it.verify(&mock.cluster))),
        );
        assert_eq!(
            shown,
            Vec::from_iter(is_expected.then_some((height, Ok(())))),
            "{frame:?}"
        );
    }
}
