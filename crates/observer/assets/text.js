// Sentences and elements. Strings only ever become text nodes, so names cannot inject markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** A dispatcher's text, in quotes and isolated, so that it cannot imitate or reorder its surroundings. */
export function quoteText(text) {
  return text ? [" “", createElement("bdi", "", text), "”"] : [];
}

/** A click selects the item. Its panel is the tab stop: see `moveFocusInPanel`. */
export function createLink(kind, index, label) {
  const link = Object.assign(createElement("button", "link", label), { type: "button", tabIndex: -1 });
  Object.assign(link.dataset, { kind, index });
  return link;
}

export function joinItems(items) {
  return items.flatMap((item, index) => [index ? ", " : "", item].flat());
}

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatDuration(durationMs) {
  const seconds = Math.floor(Math.max(0, durationMs) / 1000);
  if (seconds < 120) return `${seconds} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatTime(timeMs) {
  const date = new Date(timeMs);
  return Number.isNaN(date.getTime()) ? `${timeMs} ms` : `${date.toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export const TRAIN_STATES = {
  unregistered: { label: "Not registered", className: "muted" },
  running: { label: "Running", className: "good" },
  waiting: { label: "Waiting", className: "warning" },
  stopped: { label: "Stopped", className: "critical" },
  silent: { label: "No contact", className: "critical" },
  unknown: { label: "Unknown", className: "critical" },
};

export const SENSOR_ALARMS = {
  occupancy_ahead: "Occupied ahead of its train",
  recent_occupancy_ahead: "Was occupied ahead of a train",
  unexpected_occupancy: "Occupied without a holder",
  disturbed: "Sensor disturbed",
  silent: "Sensor silent",
};

export const SWITCH_ALARMS = {
  switch_trailed: "Switch trailed",
  switch_wrongly_set: "Switch wrongly set",
  switch_undetected: "Switch without detection",
  switch_overdue: "Switch command overdue",
  controller_silent: "Switch controller silent",
  switch_clamped: "Switch clamped",
};

/** In a network, a restriction's number is its area times this, plus its identifier there. */
const RESTRICTIONS_PER_AREA = 2 ** 32;

/** The identifier that dispatchers use. */
export function getLocalRestrictionId(id) {
  return id % RESTRICTIONS_PER_AREA;
}

/** Builds descriptions as lists of strings and links. */
export class Describer {
  constructor(layout) {
    this.layout = layout;
    /** The index of each block's station, if it has one. */
    this.blockStations = new Map(layout.stations.flatMap(({ blocks }, station) => blocks.map((block) => [block, station])));
  }

  linkTrain(train, prefix = "Train") {
    return createLink("trains", train, `${prefix} ${train}`.trim());
  }

  linkBlock(block) {
    const name = this.layout.blockNames[block];
    if (typeof name === "string") return createLink("blocks", block, name);
    const formerName = this.layout.retiredBlockNames.get(block);
    return formerName === undefined ? "a retired block" : createLink("blocks", block, `${formerName} (retired)`);
  }

  linkStation(station) {
    return createLink("stations", station, this.layout.stations[station].name);
  }

  linkArea(area) {
    return createLink("areas", area, this.layout.areas[area].name);
  }

  /** Returns -1 in a single cluster. */
  findBlockArea(block) {
    return this.layout.areas.findLastIndex((area) => area.first_block <= block);
  }

  /** Returns an entry of the layout's `areas`, or undefined in a single cluster. */
  findRestrictionArea(id) {
    return this.layout.areas[Math.floor(id / RESTRICTIONS_PER_AREA)];
  }

  /** The identifier that dispatchers use, and in a network its area. */
  formatRestriction(id) {
    const area = this.findRestrictionArea(id);
    return `${getLocalRestrictionId(id)}${area ? ` in ${area.name}` : ""}`;
  }

  linkRestriction(id, label = `restriction ${this.formatRestriction(id)}`) {
    return createLink("restrictions", id, label);
  }

  describeBlock(block) {
    const station = this.blockStations.get(block);
    const area = this.findBlockArea(block);
    return [this.linkBlock(block), ...(station === undefined ? [] : [" in ", this.linkStation(station)]), ...(area < 0 ? [] : [", ", this.linkArea(area)])];
  }

  describeReason(reason) {
    const block = Number.isInteger(reason.block) ? this.linkBlock(reason.block) : null;
    switch (reason.kind) {
      case "held": return [block, " is held by ", this.linkTrain(reason.holder, "train")];
      case "queued": return [block, " is queued for ", this.linkTrain(reason.train, "train"), ", which asked earlier"];
      case "yielding": return ["Ordered to yield ", ...this.describeYieldOrder(reason)];
      case "recalled": return [block, " is recalled, and not yet given back"];
      case "extension_stopped": return ["It gets no extension under the stop of ", this.linkRestriction(reason.restriction)];
      case "unknown_track": return ["It needs a new route: it asks for ", block ?? "track that is retired or never existed"];
      case "closed": return [block, " is closed by ", this.linkRestriction(reason.restriction)];
      case "occupied": return [block, " is occupied"];
      case "unknown": return [block, " has no valid sensor report"];
      case "fenced": return [block, " is fenced after a recovery"];
      case "awaiting_clear": return [block, " was only just released"];
      case "block_stopped": return [block, " is under a stop order", ...("restriction" in reason ? [", ", this.linkRestriction(reason.restriction)] : [])];
      case "switch": return reason.switch
        ? ["Switch ", createElement("bdi", "", reason.switch.name), " in ", block, ": ", createElement("bdi", "", reason.switch.text)]
        : ["The switches in ", block, " were only just proven"];
      case "clamped": return ["It needs a new route: a switch in ", block, " is clamped in another position"];
      case "stop_order": return ["Ordered to stop by ", this.linkRestriction(reason.restriction)];
      case "removing": return ["Dispatchers have begun its removal"];
      case "removed": return ["Removed by dispatchers"];
      case "refused": return [`Its request was refused: ${reason.message}`];
      case "silent": return ["It sends no requests, and keeps its blocks"];
      case "silent_ahead": return ["Its requests do not reach the next area"];
      case "other_area": return ["It waits for track in another area"];
      case "before_dead_area": return ["Its authority ends at the border of ", this.linkArea(reason.area), ", which is not live"];
      case "unknown_beyond_border": return ["Its authority in ", this.linkArea(reason.area), ", which is not live, is unknown"];
      case "awaits_dead_area": return ["It waits for track in ", this.linkArea(reason.area), ", which is not live"];
      case "not_in_live_areas": return ["It holds nothing in the live areas, and may be in another"];
      case "in_dead_area": return ["It was last seen in ", this.linkArea(reason.area), ", which is not live"];
      default: return [reason.kind];
    }
  }

  describeYieldOrder({ block, leader }) {
    return [this.linkBlock(block), ...(leader === null ? [" until the order is withdrawn"] : [" to ", this.linkTrain(leader, "train")])];
  }

  describeRestriction(restriction) {
    const { kind, block_count: blockCount } = restriction;
    if (kind === "stop_all") return ["Stop of all trains"];
    if (kind === "stop_train") return ["Stop of ", this.linkTrain(restriction.train, "train")];
    const labels = { closure: "Closure of ", stop_blocks: "Stop in ", speed_limit: `${restriction.speed_kmh} km/h in ` };
    return [
      labels[kind] ?? `${kind} in `,
      blockCount ? this.linkBlock(restriction.first_block) : "retired blocks",
      ...(blockCount > 1 ? [" ", this.linkRestriction(restriction.id, `+${formatCount(blockCount - 1)}`)] : []),
    ];
  }

  /** Names the areas that an order needs, and in which it is not proven to be. Without any, it only has no other part. */
  describeGap({ missing_areas: missingAreas, unknown_areas: unknownAreas }, label) {
    const formatAreas = (areas) => areas.map((area) => this.layout.areas[area].name).join(", ");
    const parts = [missingAreas.length && `missing in ${formatAreas(missingAreas)}`, unknownAreas.length && `UNKNOWN in ${formatAreas(unknownAreas)}`];
    return `${label}: ${parts.filter(Boolean).join("; ") || "no other area shows its part"}`;
  }

  /** Whether a closure is in force, in the words of `vumara dispatch show-restriction`. `isPart` means that its order may lack other parts. */
  describeTrack(track, isPart) {
    const { state, block, area, train } = track.other_part ?? track;
    // No link: the sentence changes with every report, and would take the focus with it.
    const name = createElement("bdi", "", this.layout.blockNames[block]);
    const prefix = track.other_part ? `Clear here, but in ${this.layout.areas[area].name} ` : "";
    switch (state) {
      case "clear": return isPart ? createElement("div", "muted", "Clear here") : createElement("div", "good", "In force");
      case "held": return createElement("div", "warning", `${prefix}NOT YET IN FORCE: `, name, " is held");
      case "passage": return createElement("div", "warning", `${prefix}NOT IN FORCE: a passage admits train ${train} to `, name);
      case "occupied": return createElement("div", "critical", `${prefix}NOT PROTECTED: `, name, " is occupied");
      case "unknown": return createElement("div", "critical", `${prefix}NOT PROTECTED: `, name, " has no valid report");
      case "not_live": return createElement("div", "warning", `${prefix}UNKNOWN: that area is not live`);
      default: return createElement("div", "critical", `${prefix}NOT PROTECTED: all its blocks are retired`);
    }
  }
}
