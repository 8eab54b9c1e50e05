// The panel of the selected train, block, station, restriction or area.

import { describeArea } from "./areas.js";
import { updatePanel } from "./dom.js";
import { createRow, describeRestriction, describeTrain } from "./panels.js";
import { SENSOR_ALARMS, createElement, createLink, formatCount, joinItems } from "./text.js";

const MAX_LISTED_BLOCK_COUNT = 500;

function showPanel(title, ...children) {
  const closeButton = createLink("none", 0, "×");
  closeButton.ariaLabel = "Close";
  updatePanel("selection", createElement("h2", "", createElement("span", "", title), closeButton), ...children);
}

function formatTitle(describer, kind, index) {
  const { layout } = describer;
  if (kind === "trains") return `Train ${index}`;
  if (kind === "restrictions") return `Restriction ${describer.formatRestriction(index)}`;
  if (kind === "blocks") return `Block ${layout.blockNames[index] ?? layout.retiredBlockNames.get(index)}`;
  return `${kind === "areas" ? "Area" : "Station"} ${layout[kind][index].name}`;
}

function createField(name, ...value) {
  return createElement("p", "", createElement("span", "muted", `${name}: `), ...value);
}

function createBlockList(describer, name, blocks = []) {
  const items = blocks.slice(0, MAX_LISTED_BLOCK_COUNT).map((block) => describer.linkBlock(block));
  if (blocks.length > items.length) items.push(`and ${formatCount(blocks.length - items.length)} more`);
  return blocks.length ? createField(name, ...joinItems(items)) : "";
}

/** A train may not use every block that it holds. */
function describeAuthority(describer, train, blocks) {
  const { permitted_count: permittedCount, is_front_certain: isFrontCertain, last_answer_ms: lastAnswerMs, reason } = train.chain[0];
  if (reason?.kind === "silent" && lastAnswerMs === null) return createField("Authority", "unknown");
  if (!permittedCount) return createField("Authority", "none, it must not move");
  return createField(reason?.kind === "unknown_beyond_border" ? "Authority includes" : "Authority ends after", describer.linkBlock(blocks[permittedCount - 1]),
    train.authority_ahead_m && isFrontCertain ? `, ${formatCount(train.authority_ahead_m)} m beyond its block` : "",
    ["refused", "unknown_track"].includes(reason?.kind) ? ", unless its permission has lapsed" : "");
}

function describeMovement(describer, train, frontBlock, blocks) {
  // Each area lists its own part, so an entry can repeat the previous speed.
  const limits = (train.speed_limits ?? [])
    .filter((limit, index, all) => limit.speed_kmh !== (all[index - 1]?.speed_kmh ?? null))
    .map(({ block, speed_kmh: speedKmh }) => [speedKmh === null ? "none from " : `${speedKmh} km/h from `, describer.linkBlock(block)]);
  limits.push(...(train.failed_areas ?? []).map((area) => ["unknown in ", describer.linkArea(area)]));
  const noLimit = train.chain[0].last_answer_ms === null ? "unknown" : "none";
  return [
    createField("Position", train.chain[0].is_front_certain ? "" : "unknown, perhaps ", ...describer.describeBlock(frontBlock)),
    describeAuthority(describer, train, blocks),
    createField("Speed limit", ...joinItems(limits.length ? limits : [noLimit])),
  ];
}

/** The cause of a chain's wait. It follows the train's own state, where no chain is too long for it to be seen. */
function describeChainEnd(describer, { chain, is_cycle: isCycle }, timeMs) {
  if (isCycle) return createElement("p", "critical", "Deadlock: its chain of waiting trains ends in a cycle.");
  if (chain.length < 2) return "";
  return createElement("div", "chain-end", `Last of ${chain.length} trains in its chain:`, ...describeTrain(describer, chain.at(-1), timeMs));
}

function describeSwitch({ name, state, text }) {
  const className = { set: "", uncontrolled: "muted", moving: "warning", commanded: "warning", clamped: "warning" }[state] ?? "critical";
  return createElement("p", "", createElement("span", "muted", "Switch ", createElement("bdi", "", name), ": "), createElement("bdi", className, text));
}

function showRetiredBlock(describer, { block, successors, has_removed_track: hasRemovedTrack }) {
  showPanel(formatTitle(describer, "blocks", block),
    createElement("p", "warning", "Retired by a layout change."),
    createBlockList(describer, "Successors", successors),
    hasRemovedTrack ? createElement("p", "", `${successors.length ? "Part of its" : "Its"} track was removed.`) : "");
  return { blocks: successors, chainLinks: [] };
}

/** Each shows the response for its kind, and returns what the map marks: see `TrackMap.selection`. */
export const SELECTION_PANELS = {
  trains(describer, map, train, timeMs) {
    const [blocks, detachedBlocks] = [train.path, train.detached_path ?? []].map((path) => path.map((segment) => map.linkBlocks[segment >>> 1]));
    const { queue_position: queuePosition } = train.chain[0];
    const chainLinks = train.chain.filter((view) => view.front !== null).map((view) => view.front >>> 1);
    const [ownRow, ...chainRows] = train.chain.map((view) => createElement("li", "", ...describeTrain(describer, view, timeMs)));
    showPanel(formatTitle(describer, "trains", train.chain[0].train),
      createElement("ul", "own-state", ownRow),
      describeChainEnd(describer, train, timeMs),
      ...(train.chain[0].front !== null ? describeMovement(describer, train, map.linkBlocks[chainLinks[0]], blocks) : []),
      train.yield_order ? createField("Yield order", ...describer.describeYieldOrder(train.yield_order)) : "",
      train.removing_areas?.length ? createField("Not yet told of its removal in", ...joinItems(train.removing_areas.map((area) => describer.linkArea(area)))) : "",
      createBlockList(describer, queuePosition ? `Position ${queuePosition} in the queue for` : "Asks for", train.awaited_blocks),
      chainRows.length ? createElement("ol", "", ...chainRows) : "",
      createBlockList(describer, "Holds, from its rear", blocks),
      createBlockList(describer, "Also holds, apart from that path", detachedBlocks),
      createBlockList(describer, "May enter on sight", train.permit),
      createBlockList(describer, "Passage on", train.passages?.map(({ block }) => block)));
    return { blocks: [], chainLinks };
  },

  blocks(describer, map, block) {
    if (block.is_retired) return showRetiredBlock(describer, block);
    const [station, area] = [describer.blockStations.get(block.block), describer.findBlockArea(block.block)];
    showPanel(formatTitle(describer, "blocks", block.block),
      createRow([`${formatCount(block.length_m)} m${block.is_platform ? ", platform" : ""}`], `Sensor: ${block.sensor}`),
      block.alarm ? createElement("p", "critical", `Alarm: ${SENSOR_ALARMS[block.alarm] ?? block.alarm}`) : "",
      area < 0 ? "" : createField("Area", describer.linkArea(area)),
      station === undefined ? "" : createField("Station", describer.linkStation(station)),
      createElement("p", "", ...(block.holder === null ? ["No train holds it."] : [block.is_reserved ? "Reserved for " : "Held by ", describer.linkTrain(block.holder, "train")])),
      ...(block.switches ?? []).map(describeSwitch),
      block.queue.length ? createField("Queue", ...joinItems(block.queue.map((train) => describer.linkTrain(train, "train")))) : "",
      createElement("ul", "", ...block.restrictions.map((restriction) => createElement("li", "", ...describeRestriction(describer, restriction)))));
    return { blocks: [block.block], chainLinks: [] };
  },

  stations(describer, map, { index, blocks }) {
    showPanel(formatTitle(describer, "stations", index), createBlockList(describer, "Blocks", blocks));
    return { blocks, chainLinks: [] };
  },

  areas(describer, map, { index, ...area }) {
    showPanel(formatTitle(describer, "areas", index), ...describeArea(area));
    return { blocks: [], chainLinks: [], area: index };
  },

  restrictions(describer, map, restriction) {
    showPanel(formatTitle(describer, "restrictions", restriction.id),
      ...describeRestriction(describer, restriction),
      createField("Serial", restriction.serial),
      createBlockList(describer, "Blocks", restriction.blocks));
    return { blocks: restriction.blocks, chainLinks: [] };
  },
};

/** Shows a train, block or restriction of an area that is not live. Returns what `SELECTION_PANELS` do. */
export function showUnavailableSelection(describer, { kind, index }, area) {
  showPanel(formatTitle(describer, kind, index),
    createElement("p", "critical", "Its state is unknown: there is no current data from ", describer.linkArea(area), "."));
  return { blocks: kind === "blocks" ? [index] : [], chainLinks: [] };
}

/** Shows an item whose response has not arrived. `cause` is null unless the page is stale. */
export function showLoadingSelection(describer, { kind, index }, cause) {
  if (index < 0) return showAbsentSelection(kind);
  showPanel(formatTitle(describer, kind, index), cause ? createElement("p", "critical", `Its state is unknown. ${cause}`) : createElement("p", "muted", "Loading…"));
}

export function showAbsentSelection(kind) {
  showPanel("Not found", createElement("p", "muted", `This ${kind.slice(0, -1)} does not exist${kind === "restrictions" ? ", or was lifted" : ""}.`));
}

export function showEmptySelection() {
  updatePanel("selection",
    createElement("h2", "", "Nothing selected"),
    createElement("p", "muted", "Click a train, a block or any blue name."),
    createElement("p", "muted", "Keys: / searches, M goes to the map, Tab to the next panel, and ↑ ↓ through its links. Escape clears the selection."));
}
