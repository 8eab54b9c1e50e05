//! The report as text for a terminal.

use std::io::{self, IsTerminal, Write};

use vumara_protocol::REPLICA_COUNT;

use super::{DEADLINE_MS, Report, WaitReport};

const MAX_LISTED_VIOLATIONS: usize = 10;
const MEBIBYTE: f64 = (1 << 20) as f64;

pub(super) fn print_summary(report: &Report) -> io::Result<()> {
    if io::stderr().is_terminal() {
        eprint!("\x1b[K");
    }
    let output = &mut io::stdout().lock();
    writeln!(
        output,
        "wait         offered   answered   excluded    p50 ms    p99 ms  p99.9 ms    max ms"
    )?;
    for (name, inputs) in [
        ("requests", &report.requests.inputs),
        ("unaffected", &report.unaffected_requests),
        ("- border", &report.unaffected_border_requests),
        ("reports", &report.reports.inputs),
        ("- switch", &report.switch_reports),
        ("commands", &report.commands),
        ("handovers", &report.handovers.events),
        ("- border", &report.border_handovers),
        ("stops", &report.stops),
        ("detections", &report.detection_stops),
        ("switching", &report.switch_grants),
        ("stop-all", &report.stop_all),
    ] {
        let WaitReport { waits, excluded } = inputs;
        if waits.offered > 0 {
            writeln!(
                output,
                "{name:<10} {:>9} {:>10} {excluded:>10} {:>9.2} {:>9.2} {:>9.2} {:>9.2}",
                waits.offered,
                waits.answered,
                waits.p50_ms,
                waits.p99_ms,
                waits.p999_ms,
                waits.max_ms
            )?;
        }
    }
    print_links(report, output)?;
    print_areas(report, output)?;
    print_replicas(report, output)?;
    writeln!(output)?;
    let railway = &report.railway.statistics;
    writeln!(
        output,
        "railway: {} km, {} brakings for lack of an answer, {} blocks entered, {} collisions, {} deadlocked trains, {:.1}% of trains entered a released block",
        railway.distance_m / 1000,
        railway.braking_count,
        railway.blocks_entered,
        railway.collision_count,
        railway.deadlocked_train_count,
        100.0 * report.railway.handover_share
    )?;
    if report.switch_reports.waits.offered > 0 {
        writeln!(
            output,
            "switches: {} movements, {} repairs, {} derailments",
            railway.switch_move_count,
            report.railway.repaired_switch_count,
            railway.derailment_count
        )?;
    }
    if !report.areas.is_empty() {
        writeln!(
            output,
            "borders: {} crossings; {} permissions compared with the replies",
            railway.border_crossing_count, report.railway.checked_permission_count
        )?;
    }
    for fault in &report.faults {
        writeln!(
            output,
            "fault: {}, {} effects",
            fault.kind, fault.effect_count
        )?;
    }
    for disaster in &report.disasters {
        writeln!(
            output,
            "recovery: epoch {} was installed after {} ms, and had accepted {} trains after {} ms",
            disaster.epoch,
            format_optional(disaster.installed_ms),
            disaster.accepted_train_count,
            format_optional(disaster.accepted_ms)
        )?;
    }
    if !report.outages.is_empty() {
        let incomplete_count = report
            .outages
            .iter()
            .filter(|outage| !outage.is_complete)
            .count();
        writeln!(
            output,
            "outages: {}, of which {incomplete_count} without a complete recovery; longest recovery {} ms",
            report.outages.len(),
            format_optional(report.recovery_ms)
        )?;
    }
    if let Some(check) = &report.check {
        writeln!(
            output,
            "history: {} inputs in {} batches checked in {:.3} s, {} violations",
            check.statistics.input_count,
            check.statistics.batch_count,
            check.duration_s,
            check.violation_count
        )?;
    }
    writeln!(
        output,
        "deadline: {}, longest wait {:.1} of {DEADLINE_MS} ms, or {:.1} ms without the allowances",
        format_verdict(report.deadline_met),
        report.compute_max_wait_ms(),
        report.max_wait_without_allowances_ms
    )?;
    let violations = &report.violations[..report.violations.len().min(MAX_LISTED_VIOLATIONS)];
    for (label, messages) in [
        ("warning", &report.warnings[..]),
        ("invalid", &report.invalid_reasons),
        ("violation", violations),
    ] {
        messages
            .iter()
            .try_for_each(|message| writeln!(output, "{label}: {message}"))?;
    }
    let verdict = match (report.violations.is_empty(), report.valid) {
        (true, true) if report.deadline_met => "PASSED",
        (true, true) => "DEADLINE MISSED",
        (true, false) => "INVALID",
        (false, _) => "FAILED",
    };
    writeln!(output, "result: {verdict}")
}

fn format_verdict(is_met: bool) -> &'static str {
    if is_met { "met" } else { "missed" }
}

fn print_links(report: &Report, output: &mut impl Write) -> io::Result<()> {
    for link in &report.links {
        writeln!(
            output,
            "\n{}: {} links, {} answers",
            link.name.escape_debug(),
            link.link_count,
            link.answer_count
        )?;
        for (name, direction) in [("up", &link.up), ("down", &link.down)] {
            let traffic = direction.traffic;
            writeln!(
                output,
                "  {name}: {} bytes in {} packets per answer; of {} packets, {} overflowed, {} were lost in the air, {} were refused",
                format_optional(direction.bytes_per_answer),
                direction
                    .packets_per_answer
                    .map_or("-".into(), |it| format!("{it:.1}")),
                traffic.packet_count,
                traffic.overflow_count,
                traffic.air_loss_count,
                traffic.refused_count
            )?;
        }
        let Some(limits) = link.deadlines else {
            continue;
        };
        let (waits, starts) = (link.requests.waits, link.first_permissions);
        writeln!(
            output,
            "  first permission: {} of {} trains, p50 {:.0} ms, max {:.0} of {} ms",
            starts.answered, starts.offered, starts.p50_ms, starts.max_ms, limits.start_ms
        )?;
        writeln!(
            output,
            "  requests: {} of {} answered, p50 {:.0} ms, p99 {:.0} of {} ms, max {:.0} of {} ms",
            waits.answered,
            waits.offered,
            waits.p50_ms,
            waits.p99_ms,
            limits.p99_ms,
            waits.max_ms,
            limits.max_ms
        )?;
        writeln!(
            output,
            "  {:.1} km; {} trains braked {} times for lack of an answer; deadlines {}",
            link.distance_m as f64 / 1e3,
            link.braking_train_count,
            link.braking_count,
            format_verdict(link.deadline_met)
        )?;
    }
    Ok(())
}

fn print_areas(report: &Report, output: &mut impl Write) -> io::Result<()> {
    if !report.areas.is_empty() {
        writeln!(
            output,
            "\narea         offered    p50 ms    max ms        km"
        )?;
    }
    report.areas.iter().try_for_each(|area| {
        writeln!(
            output,
            "{:<10} {:>9} {:>9.2} {:>9.2} {:>9}{}",
            area.name,
            area.waits.offered,
            area.waits.p50_ms,
            area.waits.max_ms,
            area.distance_m / 1000,
            if area.is_failing { " (outage)" } else { "" }
        )
    })
}

fn print_replicas(report: &Report, output: &mut impl Write) -> io::Result<()> {
    if !report.replicas.is_empty() {
        writeln!(
            output,
            "\nreplica  implementation  cores  peak MiB  sent MiB/s  outvoted  catch-up ms"
        )?;
    }
    for (index, replica) in report.replicas.iter().enumerate() {
        let name = match report.replicas.len() {
            REPLICA_COUNT => index.to_string(),
            _ => format!("{}/{}", index / REPLICA_COUNT, index % REPLICA_COUNT),
        };
        let is_complete = replica
            .restarts
            .last()
            .is_none_or(|restart| restart.is_complete);
        writeln!(
            output,
            "{name:<8} {:<14} {:>6.2} {:>9.0} {:>11.1} {:>9} {:>12}{}",
            replica.implementation,
            replica.cpu_s / report.duration_s,
            replica.peak_rss_bytes as f64 / MEBIBYTE,
            replica.sent_bytes as f64 / MEBIBYTE / report.duration_s,
            replica.outvoted_count,
            format_optional(replica.catch_up_ms),
            if is_complete { "" } else { " (not caught up)" }
        )?;
    }
    Ok(())
}

fn format_optional(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.0}"))
}
