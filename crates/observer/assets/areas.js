// The health of a network's areas: their list, their panel, the banners and the header.

import { updatePanel } from "./dom.js";
import { createHeading, describeCluster, describeMargin, updateBadge } from "./panels.js";
import { createElement, formatCount, formatDuration, formatTime } from "./text.js";

export const AREA_LABELS = { live: "live", dead: "DEAD", cut_off: "CUT OFF" };
/** Beyond this many areas that are not live, the banner only names them. */
const MAX_EXPLAINED_AREA_COUNT = 2;

function describeAge({ age_ms: ageMs }) {
  return ageMs === null ? "" : ` for ${formatDuration(ageMs)}`;
}

/** Returns the indexes of the areas that are not live. */
export function listFailedAreas({ areas = [] }) {
  return [...areas.keys()].filter((area) => areas[area].status !== "live");
}

export function updateAreas(describer, state) {
  const { areas } = state;
  const failed = listFailedAreas(state);
  const rows = areas.map((area, index) => {
    const isLive = area.status === "live";
    const [className] = describeMargin(area.cluster);
    const hasAuditAlarm = area.cluster?.audit?.is_space_low || area.cluster?.audit?.are_labels_disputed;
    const [liveClassName, liveLabel] = area.cluster?.fault_margin < 0 ? ["critical", "○ failing"] : hasAuditAlarm ? ["warning", "● audit log alarm"] : ["good", "● live"];
    return createElement("tr", isLive ? "" : "failed",
      createElement("td", "", describer.linkArea(index)),
      isLive ? createElement("td", liveClassName, liveLabel)
        : createElement("td", "", `✕ ${AREA_LABELS[area.status]}${describeAge(area)}`),
      createElement("td", isLive ? className : "", isLive ? String(area.cluster.fault_margin ?? "–") : "–"),
      createElement("td", area.alarm_count ? "critical" : "", isLive ? formatCount(area.alarm_count) : "–"));
  });
  const titles = ["Area", "State", "Fault margin", "Alarms"].map((title) => createElement("th", "", title));
  updatePanel("areas",
    createHeading("Areas", `${areas.length - failed.length} of ${areas.length} live`, failed.length ? "critical" : "muted"),
    createElement("table", "", createElement("tr", "", ...titles), ...rows));

  const getName = (area) => describer.layout.areas[area].name;
  const sentences = failed.length > MAX_EXPLAINED_AREA_COUNT
    ? [...new Set(failed.map((area) => areas[area].status))].map((status) => `${AREA_LABELS[status]}: ${failed.filter((area) => areas[area].status === status).map(getName).join(", ")}.`)
    : failed.map((area) => `AREA ${getName(area)} IS ${AREA_LABELS[areas[area].status]}${describeAge(areas[area])}.`);
  document.getElementById("area-banner").hidden = !failed.length;
  updatePanel("area-banner", `${sentences.join(" ")} Nothing is known of the hatched track.`);

  const stopped = [...areas.keys()].filter((area) => areas[area].stop_all !== null);
  document.getElementById("stop-banner").hidden = !stopped.length;
  updatePanel("stop-banner", `ALL TRAINS IN ${stopped.map(getName).join(", ")} ARE ORDERED TO STOP`);
}

/** The header of a network shows its worst area. */
export function updateNetworkMargin(describer, state) {
  const failedCount = listFailedAreas(state).length;
  if (failedCount) return updateBadge("margin", "critical", `${failedCount} of ${state.areas.length} areas not live`);
  const margins = state.areas.map(({ cluster }) => describeMargin(cluster));
  const className = ["critical", "warning", "muted", "good"].find((name) => margins.some((margin) => margin[0] === name));
  const area = margins.findIndex((margin) => margin[0] === className);
  updateBadge("margin", className, className === "good" ? margins[area][1] : `${describer.layout.areas[area].name}: ${margins[area][1]}`);
}

/** Returns the content of an area's panel. */
export function describeArea({ status, cause, cluster, height, time_ms: timeMs }) {
  const lastState = timeMs === null ? "It has reported no state." : `Its last state, from ${formatTime(timeMs)}, is not shown.`;
  return [
    status === "live" ? createElement("p", ...describeMargin(cluster)) : createElement("p", "critical", `${AREA_LABELS[status]}. ${cause} ${lastState}`),
    ...(cluster?.replicas && cluster.audit ? Object.values(describeCluster(cluster, height)).flat() : []),
  ];
}
