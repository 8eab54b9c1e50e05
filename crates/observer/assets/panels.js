// The header and the side panels.

import { arrangeRows, updatePanel } from "./dom.js";
import { SENSOR_ALARMS, SWITCH_ALARMS, TRAIN_STATES, createElement, formatCount, formatDuration, formatTime, getLocalRestrictionId, joinItems, quoteText } from "./text.js";

const MAX_LISTED_CYCLE_LENGTH = 20;
/** As in `src/dashboard/trains/graph.rs`. */
const HALT_DELAY_MS = 60000;

export function updateBadge(id, className, text) {
  document.getElementById(id).className = `badge ${className}`;
  updatePanel(id, text);
}

export function createHeading(title, note, className = "muted") {
  return createElement("h2", "", createElement("span", "", title), createElement("span", className, note));
}

export function createRow(left, note, className = "muted") {
  return createElement("div", "row", createElement("span", "", ...left), createElement("span", className, ...[note].flat()));
}

/**
 * `rows` are pairs of a key and the row's children, and show `listedCount` of `totalCount` current
 * entries. `isPartial` means that an area is not live.
 */
function updateList({ id, title, totalCount, className, rows, isPartial, listedCount = rows.length, remark = "", note = formatCount(totalCount) }) {
  const omittedCount = totalCount - listedCount;
  updatePanel(
    id,
    createHeading(isPartial ? `${title} (partial)` : title, note, totalCount ? className : "muted"),
    createElement("ul", "", ...arrangeRows(id, new Map(rows.map(([key, children]) => [String(key), children])))),
    omittedCount ? createElement("p", "muted", `and ${formatCount(omittedCount)} more`) : "",
    totalCount ? "" : createElement("p", "muted", isPartial ? "None in the live areas. Unknown in the others." : "None"),
    remark && createElement("p", "warning", remark),
  );
}

export function describeTrain(describer, view, timeMs) {
  const { unreceived_stop: unreceivedStop, uncovered_stop: uncoveredStop } = view;
  const { label, className: stateClassName } = TRAIN_STATES[view.state];
  const className = unreceivedStop || uncoveredStop ? "critical" : stateClassName;
  const describeStop = ({ restriction }, text) => createElement("div", "critical", "Stop ordered by ", describer.linkRestriction(restriction), text);
  const [sinceMs, isExact] = view.state === "silent" ? [view.last_answer_ms, true] : [view.since.time_ms, view.since.is_exact];
  const hasDuration = !["running", "unregistered", "unknown"].includes(view.state) && sinceMs !== null;
  const prefix = view.state === "running" ? "Further ahead: " : "";
  return [
    createRow([describer.linkTrain(view.train), ...quoteText(view.name)], hasDuration ? `${label} ${isExact ? "" : "≥ "}${formatDuration(timeMs - sinceMs)}` : label, className),
    unreceivedStop ? describeStop(unreceivedStop, ", not yet received") : "",
    uncoveredStop ? describeStop(uncoveredStop, describer.describeGap(uncoveredStop.gap, ". NOT COVERED")) : "",
    view.reason ? createElement("div", "muted", prefix, ...describer.describeReason(view.reason)) : "",
    view.state === "running" && timeMs - sinceMs >= HALT_DELAY_MS ? createElement("div", "warning", `It has not advanced for ${formatDuration(timeMs - sinceMs)}`) : "",
    view.queue_position > 1 ? createElement("div", "muted", `Position ${view.queue_position} in its queue`) : "",
  ];
}

/** As in `crates/config/src/order_tag.rs`. */
const ORDER_TAG_PATTERN = / ?(\[areas 0x[0-9a-f]+\] )?\[order [0-9a-f]{8}\]$/;

function describeLastKnown(describer, { failed_area: area }) {
  return area === undefined ? "" : createElement("div", "warning", `Last known: ${describer.layout.areas[area].name} is not live`);
}

/** `copies` are the same order in other areas. */
export function describeRestriction(describer, restriction, ...copies) {
  const { id, kind, owner, track, gap } = restriction;
  const reason = restriction.reason?.replace(ORDER_TAG_PATTERN, "");
  // One area's observer cannot tell whether the others have their parts.
  const isUnchecked = !describer.layout.areas.length && reason !== (restriction.reason ?? undefined);
  const areaLinks = [restriction, ...copies].map((part) => describer.linkRestriction(part.id, describer.findRestrictionArea(part.id)?.name));
  const label = `#${copies.length ? getLocalRestrictionId(id) : describer.formatRestriction(id)}`;
  return [
    createRow(describer.describeRestriction(restriction), [describer.linkRestriction(id, label), owner === null ? " · recovery" : ` · dispatcher ${owner}`]),
    copies.length ? createElement("div", "muted", "In ", ...joinItems(areaLinks)) : "",
    describeLastKnown(describer, restriction),
    gap ? createElement("div", "critical", describer.describeGap(gap, kind === "stop_train" ? "Train NOT COVERED" : "INCOMPLETE")) : "",
    isUnchecked ? createElement("div", "warning", "Part of a network's order. Its control room shows the other parts.") : "",
    track ? describer.describeTrack(track, Boolean(gap) || isUnchecked) : "",
    reason ? createElement("div", "muted", "Reason:", ...quoteText(reason)) : "",
  ];
}

/** A console sends a stop of one train or of all to every area, and its copies share a row. */
function listRestrictionRows(describer, restrictions) {
  const groups = new Map();
  for (const restriction of restrictions) {
    const { id, kind, train, owner, reason, failed_area: failedArea } = restriction;
    const key = ["stop_train", "stop_all"].includes(kind) ? JSON.stringify([getLocalRestrictionId(id), kind, train, owner, reason, failedArea]) : id;
    groups.set(key, [...(groups.get(key) ?? []), restriction]);
  }
  return [...groups].map(([key, group]) => [key, describeRestriction(describer, ...group.sort((left, right) => left.id - right.id))]);
}

function createAlarmRow(describer, alarm) {
  const { kind, block } = alarm;
  const className = "failed_area" in alarm ? "muted" : ["silent", "switch_clamped"].includes(kind) ? "warning" : "critical";
  const row = createRow([describer.linkBlock(block)], SENSOR_ALARMS[kind] ?? SWITCH_ALARMS[kind] ?? kind, className);
  return [kind in SWITCH_ALARMS ? `switch-${block}` : block, [row, describeLastKnown(describer, alarm)]];
}

/** `failedCount` is the number of areas that are not live. */
export function updateRailway(describer, railway, failedCount) {
  const [isPartial, hasData] = [failedCount > 0, !failedCount || failedCount < describer.layout.areas.length];
  const counts = [
    [railway.running_count, "running", ""],
    [railway.waiting_count, "waiting", "warning"],
    [railway.stopped_count, "stopped", "critical"],
    [railway.silent_count, "without contact", "critical"],
  ].filter(() => hasData);
  const createCount = (text, label, className) => createElement("span", "", createElement("b", className, text), ` ${label}`);
  updatePanel("counts", ...counts.map(([count, label, className]) => createCount(formatCount(count), label, count ? className : "")),
    railway.has_unreported_area ? createCount("?", "unknown", "critical") : railway.unknown_count ? createCount(formatCount(railway.unknown_count), "unknown", "critical") : "");

  const standingCount = railway.waiting_count + railway.stopped_count + railway.silent_count;
  updateList({ id: "standing", title: "Standing, longest first", totalCount: standingCount, className: "warning", isPartial,
    rows: railway.standing.map((view) => [view.train, describeTrain(describer, view, railway.time_ms)]) });
  updateList({ id: "cycles", title: "Wait-for cycles", totalCount: railway.cycle_count, className: "critical", isPartial,
    rows: railway.cycles.map((cycle) => [cycle[0], [
      "Trains ",
      ...cycle.slice(0, MAX_LISTED_CYCLE_LENGTH).flatMap((train) => [describer.linkTrain(train, ""), " → "]),
      cycle.length > MAX_LISTED_CYCLE_LENGTH ? `${cycle.length - MAX_LISTED_CYCLE_LENGTH} more → ` : "",
      String(cycle[0]),
    ]]) });
  // The heading stays visible, even if the rows are held or scrolled.
  const restrictionNotes = [
    railway.unprotected_closure_count > 0 && `${formatCount(railway.unprotected_closure_count)} NOT PROTECTED`,
    railway.incomplete_count > 0 && `${formatCount(railway.incomplete_count)} INCOMPLETE`,
    railway.held_closure_count > 0 && `${formatCount(railway.held_closure_count)} not yet in force`,
  ].filter(Boolean).slice(0, 1);
  updateList({ id: "restrictions", title: "Restrictions", totalCount: railway.restriction_count, isPartial,
    className: railway.unprotected_closure_count || railway.incomplete_count ? "critical" : "warning",
    rows: listRestrictionRows(describer, [...railway.restrictions, ...(railway.last_known_restrictions ?? [])]),
    listedCount: railway.restrictions.length,
    note: [...restrictionNotes, formatCount(railway.restriction_count)].join(" of ") });
  updateList({ id: "alarms", title: "Alarms", totalCount: railway.alarm_count, className: "critical", isPartial,
    remark: railway.fenced_count ? `Blocks fenced after a recovery: ${formatCount(railway.fenced_count)}. They become clear by themselves.` : "",
    rows: [...railway.alarms, ...(railway.last_known_alarms ?? [])].map((alarm) => createAlarmRow(describer, alarm)),
    listedCount: railway.alarms.length });
}

/** Returns the class and the text of a cluster's fault margin. `cluster` is null if its observer does not respond. */
export function describeMargin(cluster) {
  const margin = cluster?.fault_margin ?? null;
  if (margin === null) return ["muted", "Fault margin unknown"];
  const healthyReplicas = (cluster.replicas ?? []).filter((replica) => replica.is_healthy);
  const servingCount = healthyReplicas.filter((replica) => !replica.device_fault).length;
  if (healthyReplicas.length >= 5 && servingCount < 3) return ["critical", "Devices reach fewer than 3 replicas"];
  if (margin < 0) return ["critical", "Fewer than 5 healthy replicas"];
  // Until devices send, nothing shows that they reach any replica.
  const [className, bound] = cluster.has_heard_devices === false ? ["muted", "at most "] : ["good", ""];
  return [["critical", "warning"][margin] ?? className, `Fault margin ${bound}${margin} of 2`];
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
function createStateCell({ state, alarms, is_healthy: isHealthy, is_failed: isFailed, device_fault: deviceFault, outvoted_count: outvotedCount }) {
  // A replica with wrong results loses no further votes while there are no requests.
  if (isHealthy && !deviceFault) return outvotedCount ? createElement("td", "warning", "● was outvoted") : createElement("td", "good", `● ${state}`);
  if (isFailed) return createElement("td", "critical", `✕ ${state}`);
  return createElement("td", "warning", `○ ${alarms.includes("no_quorum") ? "up, no quorum" : state}`);
}

/** Shows the state of a single cluster. */
export function updateCluster(state) {
  for (const [id, children] of Object.entries(describeCluster(state, state.railway?.height))) updatePanel(id, ...children);
  const stopAll = state.railway?.stop_all ?? null;
  document.getElementById("stop-banner").hidden = stopAll === null;
  updatePanel("stop-banner", `ALL TRAINS ARE ORDERED TO STOP (restriction ${stopAll})`);
}

/** Returns the content of the panels `replicas` and `audit`. */
export function describeCluster(state, height) {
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
  const servingCount = replicas.filter((replica) => replica.is_healthy && !replica.device_fault).length;
  const tally = healthyCount >= 5 && servingCount < healthyCount ? `${servingCount} serving, 3 needed` : `${servingCount} healthy, 5 needed`;
  const replicaPanel = [
    createHeading("Replicas", `${replicas.filter((replica) => replica.alarms).length} respond, ${tally}`),
    createElement("table", "", createElement("tr", "", ...titles), ...rows),
    ...replicas.flatMap((replica) => listReplicaNotes(replica, replicas).map((note) =>
      createElement("p", "critical", `Replica ${replica.replica}: ${note}`))),
  ];

  const start = audit.first_batch?.height ? formatTime(audit.first_batch.time_ms) : "genesis";
  const auditPanel = [
    createHeading("Audit log", audit.gap_count ? `Gaps: ${audit.gap_count}` : "No gaps", audit.gap_count ? "critical" : "muted"),
    createElement("p", "muted", audit.first_batch ? `${formatCount(Math.ceil(audit.byte_count / 2 ** 20))} MiB since ${start}` : "Empty"),
    ...[
      audit.is_space_low && "The log is running out of space",
      audit.are_labels_disputed && "Batch times disagree with the observer's clock",
    ].filter(Boolean).map((alarm) => createElement("p", "critical", alarm)),
    ...audit.gaps.slice(-3).map((gap) =>
      createElement("p", "critical", `${formatCount(gap.last_height - gap.first_height + 1)} batches missing up to ${formatTime(gap.to_time_ms)}`)),
    createElement("p", "muted", `Cluster ${state.cluster_id.slice(0, 8)}, epoch ${state.epoch}, height ${formatCount(height ?? 0)}`),
  ];
  return { replicas: replicaPanel, audit: auditPanel };
}
