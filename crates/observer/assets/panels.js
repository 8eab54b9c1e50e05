// The header and the side panels.

import { arrangeRows, updatePanel } from "./dom.js";
import { SENSOR_ALARMS, TRAIN_STATES, createElement, formatCount, formatDuration, formatTime, quoteText } from "./text.js";

const MAX_LISTED_CYCLE_LENGTH = 20;

export function updateBadge(id, className, text) {
  document.getElementById(id).className = `badge ${className}`;
  updatePanel(id, text);
}

function createHeading(title, note, className = "muted") {
  return createElement("h2", "", createElement("span", "", title), createElement("span", className, note));
}

export function createRow(left, note, className = "muted") {
  return createElement("div", "row", createElement("span", "", ...left), createElement("span", className, ...[note].flat()));
}

/** `rows` are pairs of a key and the row's children. */
function updateList(id, title, totalCount, className, rows, note = formatCount(totalCount)) {
  const omittedCount = totalCount - rows.length;
  updatePanel(
    id,
    createHeading(title, note, totalCount ? className : "muted"),
    createElement("ul", "", ...arrangeRows(id, new Map(rows.map(([key, children]) => [String(key), children])))),
    omittedCount ? createElement("p", "muted", `and ${formatCount(omittedCount)} more`) : "",
    totalCount ? "" : createElement("p", "muted", "None"),
  );
}

export function describeTrain(describer, view, timeMs) {
  const { label, className } = TRAIN_STATES[view.state];
  const [sinceMs, isExact] = view.state === "silent" ? [view.last_answer_ms, true] : [view.since.time_ms, view.since.is_exact];
  const hasDuration = !["running", "unregistered"].includes(view.state) && sinceMs !== null;
  const prefix = view.state === "running" ? "Further ahead: " : "";
  return [
    createRow([describer.linkTrain(view.train), ...quoteText(view.name)], hasDuration ? `${label} ${isExact ? "" : "≥ "}${formatDuration(timeMs - sinceMs)}` : label, className),
    view.reason ? createElement("div", "muted", prefix, ...describer.describeReason(view.reason)) : "",
    view.queue_position > 1 ? createElement("div", "muted", `Position ${view.queue_position} in its queue`) : "",
  ];
}

export function describeRestriction(describer, restriction) {
  const { id, owner, reason, track } = restriction;
  return [
    createRow(describer.describeRestriction(restriction), [describer.linkRestriction(id, `#${id}`), owner === null ? " · recovery" : ` · dispatcher ${owner}`]),
    track ? describer.describeTrack(track) : "",
    reason ? createElement("div", "muted", "Reason:", ...quoteText(reason)) : "",
  ];
}

export function updateRailway(describer, railway) {
  const counts = [
    [railway.running_count, "running", ""],
    [railway.waiting_count, "waiting", "warning"],
    [railway.stopped_count, "stopped", "critical"],
    [railway.silent_count, "without contact", "critical"],
  ];
  updatePanel("counts", ...counts.map(([count, label, className]) =>
    createElement("span", "", createElement("b", count ? className : "", formatCount(count)), ` ${label}`)));
  document.getElementById("stop-banner").hidden = railway.stop_all === null;
  updatePanel("stop-banner", `ALL TRAINS ARE ORDERED TO STOP (restriction ${railway.stop_all})`);

  const standingCount = railway.waiting_count + railway.stopped_count + railway.silent_count;
  updateList("standing", "Standing, longest first", standingCount, "warning",
    railway.standing.map((view) => [view.train, describeTrain(describer, view, railway.time_ms)]));
  updateList("cycles", "Wait-for cycles", railway.cycle_count, "critical", railway.cycles.map((cycle) => [cycle[0], [
    "Trains ",
    ...cycle.slice(0, MAX_LISTED_CYCLE_LENGTH).flatMap((train) => [describer.linkTrain(train, ""), " → "]),
    cycle.length > MAX_LISTED_CYCLE_LENGTH ? `${cycle.length - MAX_LISTED_CYCLE_LENGTH} more → ` : "",
    String(cycle[0]),
  ]]));
  // The heading stays visible, even if the rows are held or scrolled.
  const restrictionNotes = [
    railway.unprotected_closure_count > 0 && `${formatCount(railway.unprotected_closure_count)} NOT PROTECTED`,
    railway.held_closure_count > 0 && `${formatCount(railway.held_closure_count)} not yet in force`,
  ].filter(Boolean).slice(0, 1);
  updateList("restrictions", "Restrictions", railway.restriction_count, railway.unprotected_closure_count ? "critical" : "warning",
    railway.restrictions.map((restriction) => [restriction.id, describeRestriction(describer, restriction)]),
    [...restrictionNotes, formatCount(railway.restriction_count)].join(" of "));
  updateList("alarms", "Sensor alarms", railway.alarm_count, "critical", railway.alarms.map(({ kind, block }) =>
    [block, [createRow([describer.linkBlock(block)], SENSOR_ALARMS[kind], kind === "silent" ? "warning" : "critical")]]));
}

function listReplicaNotes(replica, replicas) {
  // A link to a replica that is itself down is no fault of this one.
  const peers = (replica.disconnected_peers ?? []).filter((peer) => replicas[peer]?.alarms);
  return [
    !replica.alarms && "unreachable",
    peers.length > 0 && `no link to replica ${peers.join(", ")}`,
    replica.device_fault,
    replica.has_equivocated && "signed conflicting votes",
    replica.invalid_response_count > 0 && `invalid responses to the observer: ${replica.invalid_response_count}`,
    replica.error?.startsWith("answered by") && replica.error,
    ...(replica.alarms ?? []).filter((alarm) => !["no_quorum", "peer_link_down"].includes(alarm)).map((alarm) => alarm.replaceAll("_", " ")),
  ].filter(Boolean);
}

/** A replica that runs but cannot serve yet needs no repair, so it differs from a failed one. */
function createStateCell({ state, alarms, is_healthy: isHealthy, is_failed: isFailed, device_fault: deviceFault }) {
  if (isHealthy && !deviceFault) return createElement("td", "good", `● ${state}`);
  if (isFailed) return createElement("td", "critical", `✕ ${state}`);
  return createElement("td", "warning", `○ ${alarms.includes("no_quorum") ? "up, no quorum" : state}`);
}

export function updateCluster(state) {
  const { replicas, audit } = state;
  const rows = replicas.map((replica) => {
    const row = createElement("tr", "",
      createElement("td", "", String(replica.replica)),
      createElement("td", "", replica.implementation),
      createStateCell(replica),
      createElement("td", "", replica.lag === null ? "–" : formatCount(replica.lag)),
      createElement("td", replica.outvoted_count ? "warning" : "", formatCount(replica.outvoted_count)));
    row.title = replica.error ?? "";
    return row;
  });
  const titles = ["#", "Implementation", "State", "Lag", "Lost votes"].map((title) => createElement("th", "", title));
  const healthyCount = replicas.filter((replica) => replica.is_healthy).length;
  updatePanel("replicas",
    createHeading("Replicas", `${replicas.filter((replica) => replica.alarms).length} respond, ${healthyCount} healthy, 5 needed`),
    createElement("table", "", createElement("tr", "", ...titles), ...rows),
    ...replicas.flatMap((replica) => listReplicaNotes(replica, replicas).map((note) =>
      createElement("p", "critical", `Replica ${replica.replica}: ${note}`))));

  const start = audit.first_batch?.height ? formatTime(audit.first_batch.time_ms) : "genesis";
  updatePanel("audit",
    createHeading("Audit log", audit.gap_count ? `Gaps: ${audit.gap_count}` : "No gaps", audit.gap_count ? "critical" : "muted"),
    createElement("p", "muted", audit.first_batch ? `${formatCount(Math.ceil(audit.byte_count / 2 ** 20))} MiB since ${start}` : "Empty"),
    ...[
      audit.is_space_low && "The log is running out of space",
      audit.are_labels_disputed && "Batch times disagree with the observer's clock",
    ].filter(Boolean).map((alarm) => createElement("p", "critical", alarm)),
    ...audit.gaps.slice(-3).map((gap) =>
      createElement("p", "critical", `${formatCount(gap.last_height - gap.first_height + 1)} batches missing up to ${formatTime(gap.to_time_ms)}`)),
    createElement("p", "muted", `Cluster ${state.cluster_id.slice(0, 8)}, epoch ${state.epoch}, height ${formatCount(state.railway?.height ?? 0)}`));
}
