// Polls the observer or the control room, and connects the search, the panels and the map.

import { pushAddress, readAddress, scheduleAddressUpdate } from "./address.js";
import { listFailedAreas, updateAreas, updateNetworkMargin } from "./areas.js";
import { moveFocusInPanel, updatePanel } from "./dom.js";
import { TrackMap } from "./map.js";
import { drawLegendSample } from "./painter.js";
import { describeMargin, updateBadge, updateCluster, updateRailway } from "./panels.js";
import { Search } from "./search.js";
import { SELECTION_PANELS, showAbsentSelection, showEmptySelection, showLoadingSelection, showUnavailableSelection } from "./selection.js";
import { BAND_STYLES, BORDER_STYLE, DEAD_STYLE, SWITCH_STYLES, TRACK_STYLES, TRAIN_STYLES, UNSET_STYLE } from "./styles.js";
import { Describer, createElement, formatDuration, formatTime } from "./text.js";

const POLL_INTERVAL_MS = 500;
const AGE_INTERVAL_MS = 250;
const REQUEST_TIMEOUT_MS = 5000;
const LAYOUT_TIMEOUT_MS = 30000;
const MAX_CLICK_DURATION_MS = 1000;

/** `{ geometry, blockNames, retiredBlockNames, switchNames, stations, areas, borders }`. `blockNames` has null for a retired block. A single cluster has no `areas`. */
let layout = null;
/** The cluster, epoch and layout of every response that this page has used. */
let layoutTag = null;
let map = null;
let describer = null;
let search = null;
/** The last response of `/api/state` that is on the screen, and both clocks when it was requested. */
let shown = null;
let hasPollFailed = false;
let hasSwitchLegend = false;
/** Why the page is stale, or null. */
let staleCause = null;
/** `{ kind, index, isPending, isFollowed, isLoaded }`. While it is pending, the map has yet to move to it. */
let selection = null;
/** Until this time the lists do not change, so that a click keeps its target. */
let clickDeadlineMs = 0;

async function fetchResponse(path, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(`api/${path}`, { signal: AbortSignal.timeout(timeoutMs) });
  const tag = response.headers.get("vumara-layout");
  layoutTag ??= tag;
  if (tag !== layoutTag && tag !== null) {
    location.reload();
    throw new Error(`path=${path} has layout=${tag}, expected ${layoutTag}`);
  }
  if (response.ok) return response;
  throw new Error(`path=${path} returned status=${response.status}`, { cause: response.status });
}

async function loadLayout() {
  const geometry = await (await fetchResponse("geometry", LAYOUT_TIMEOUT_MS)).arrayBuffer();
  const blockNames = await (await fetchResponse("block-names", LAYOUT_TIMEOUT_MS)).json();
  const stations = await (await fetchResponse("stations", LAYOUT_TIMEOUT_MS)).json();
  const retiredBlockNames = new Map(await (await fetchResponse("retired-block-names", LAYOUT_TIMEOUT_MS)).json());
  const switchNames = await (await fetchResponse("switch-names", LAYOUT_TIMEOUT_MS)).json();
  const { areas, borders } = await (await fetchResponse("areas", LAYOUT_TIMEOUT_MS)).json();
  layout = { geometry, blockNames, retiredBlockNames, switchNames, stations, areas, borders };
  if (areas.length) {
    for (const id of ["areas", "replicas", "audit"]) document.getElementById(id).hidden = id !== "areas";
    drawLegend("Areas", [BORDER_STYLE, DEAD_STYLE]);
  }
  describer = new Describer(layout);
  search = new Search(layout, describer);
  map = new TrackMap(document.getElementById("map"), layout, (kind, index) => selectItem(kind, index, false), updateAddress);
  applyAddress(readAddress(layout));
}

function applyAddress(address) {
  if (address.viewport) map.setViewport(address.viewport);
  setSelection(address.selection?.kind ?? "none", address.selection?.index, !address.viewport);
  // The train may have left the viewport since the address was copied.
  if (selection?.kind === "trains") selection.isFollowed = true;
}

function updateAddress() {
  scheduleAddressUpdate(layout, () => ({ selection, viewport: map.getViewport() }));
}

/** Returns undefined if the item does not exist. */
async function fetchItem({ kind, index }) {
  if (kind === "stations") return layout.stations[index] && { index, ...layout.stations[index] };
  if (kind === "areas") return layout.areas[index] && { index, ...shown.state.areas[index] };
  try {
    return await (await fetchResponse(`${kind}/${index}`)).json();
  } catch (error) {
    if (error.cause !== 404) throw error;
  }
}

async function refreshSelection() {
  const requested = selection;
  if (!requested || !shown?.state.railway) return;
  const item = await fetchItem(requested);
  if (selection !== requested) return;
  requested.isLoaded = true;
  const wasVisible = requested.isFollowed || (map.selection?.link !== undefined && map.isLinkVisible(map.selection.link));
  map.selection = null;
  map.scheduleDraw();
  if (!item) return showAbsentSelection(requested.kind);
  const { blocks, chainLinks, area } = "unavailable_area" in item
    ? showUnavailableSelection(describer, requested, item.unavailable_area)
    : SELECTION_PANELS[requested.kind](describer, map, item, shown.state.railway.time_ms);
  const link = requested.kind === "blocks" ? map.blockLinks[blocks[0]] : chainLinks[0];
  map.selection = { blocks: new Set(blocks), link, chainLinks, area };
  if (requested.isPending) map.showSelection();
  // The map follows a selected train, unless the user has moved it out of view.
  else if (wasVisible && link !== undefined && !map.isLinkVisible(link)) map.centerLink(link);
  requested.isPending = requested.isFollowed = false;
}

/** Handles the user's choice, which becomes an entry of the history. */
function selectItem(kind, index, isPending = true) {
  if (!map) return;
  const [previous, viewport] = [selection, map.getViewport()];
  if (document.activeElement.closest("#search-form")) document.getElementById("selection").focus();
  setSelection(kind, index, isPending);
  if (previous?.kind === selection?.kind && previous?.index === selection?.index) return;
  pushAddress(layout, { selection: previous, viewport }, { selection, viewport });
}

function setSelection(kind, index, isPending) {
  selection = kind === "none" ? null : { kind, index, isPending };
  map.selection = null;
  map.scheduleDraw();
  if (selection) showLoadingSelection(describer, selection, staleCause);
  else showEmptySelection();
  updatePanel("matches");
  updateAddress();
  // The next poll repeats the request, and reports its failure.
  refreshSelection().catch(console.warn);
}

async function pollObserver() {
  try {
    if (!map) await loadLayout();
    const requestedAt = { monotonicMs: performance.now(), wallMs: Date.now() };
    const state = await (await fetchResponse("state")).json();
    const { railway } = state;
    if (railway && railway.train_names_hash !== shown?.state.railway?.train_names_hash) {
      search.setTrainNames(await (await fetchResponse("train-names")).json());
    }
    if (railway) {
      const fetchBytes = async (path) => (await fetchResponse(path)).arrayBuffer();
      map.setState(...await Promise.all([fetchBytes("map"), fetchBytes("link-flags")]), state.areas);
      if (railway.has_link_flags && !hasSwitchLegend) drawLegend("Switch", [UNSET_STYLE, ...SWITCH_STYLES]);
      hasSwitchLegend ||= railway.has_link_flags;
    }
    if (performance.now() >= clickDeadlineMs) {
      if (state.areas) updateAreas(describer, state);
      else updateCluster(state);
      if (railway) updateRailway(describer, railway, listFailedAreas(state).length);
      shown = { state, ...requestedAt };
      await refreshSelection();
    }
    hasPollFailed = false;
  } catch (error) {
    console.warn(error);
    hasPollFailed = true;
  }
  updateAge();
  setTimeout(pollObserver, POLL_INTERVAL_MS);
}

/** Runs on its own timer, so that the age keeps rising when the observer hangs or is gone. */
function updateAge() {
  if (!shown) return;
  const { state, monotonicMs, wallMs } = shown;
  // The monotonic clock may stop while the computer sleeps, and the wall clock may be set back.
  const elapsedMs = Math.max(performance.now() - monotonicMs, Date.now() - wallMs);
  const ageMs = (state.age_ms ?? Infinity) + elapsedMs;
  const isDisconnected = hasPollFailed || elapsedMs > state.stale_age_ms;
  const isStale = isDisconnected || ageMs > state.stale_age_ms;
  document.body.classList.toggle("stale", isStale);
  document.body.classList.toggle("disconnected", isDisconnected);
  const failedCount = listFailedAreas(state).length;
  document.title = `${isStale ? "STALE · " : failedCount ? `${failedCount} NOT LIVE · ` : ""}Vumara control room`;

  if (state.areas && !isDisconnected) updateNetworkMargin(describer, state);
  else updateBadge("margin", ...describeMargin(isDisconnected ? null : state));

  let cause = "The observer receives no new batches, or is behind.";
  if (isDisconnected || state.areas) cause = `The ${state.areas ? "control room" : "observer"} does not respond.`;
  else if (state.error) cause = `The observer cannot continue: ${state.error}`;
  else if (state.fault_margin < 0) cause = "The cluster has no quorum, or the observer cannot reach it.";
  staleCause = isStale ? cause : null;
  if (selection && !selection.isLoaded) showLoadingSelection(describer, selection, staleCause);
  // The control room omits an area whose data is too old, so only its own silence makes the page stale.
  const liveAgesMs = (state.areas ?? []).filter(({ status }) => status === "live").map((area) => area.age_ms);
  const shownAgeMs = ageMs + Math.max(0, ...liveAgesMs);
  if (state.railway && failedCount !== state.areas?.length) {
    updateBadge("age", isStale ? "critical" : "good", isStale ? `Stale · ${formatDuration(shownAgeMs)} old` : `Live · ${(shownAgeMs / 1000).toFixed(1)} s old`);
    updatePanel("stale-banner", `STALE DATA from ${formatTime(state.railway.time_ms)}. ${cause}`);
  } else {
    updateBadge("age", "critical", "No data");
    updatePanel("stale-banner", `NO DATA. ${cause}`);
  }
}

function updateMatches() {
  const query = document.getElementById("search").value.trim();
  updatePanel("matches", ...(shown ? search.listMatches(query, shown.state.railway, map.trains) : []));
}

function handleShortcut(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || (event.target.id === "search" && event.key !== "Escape")) return;
  const actions = {
    "/": () => document.getElementById("search").select(),
    m: () => document.getElementById("map").focus(),
    escape: () => selectItem("none"),
  };
  const action = actions[event.key.toLowerCase()];
  if (!action) return;
  event.preventDefault();
  action();
}

function drawLegend(title, styles) {
  const entries = styles.map((style) => {
    const sample = Object.assign(createElement("canvas"), { width: 48, height: 28 });
    const context = sample.getContext("2d");
    context.scale(2, 2);
    drawLegendSample(context, style);
    return createElement("span", "", sample, style.label);
  });
  document.getElementById("legend").append(createElement("div", "", createElement("b", "", title), ...entries));
}

document.getElementById("search").addEventListener("input", updateMatches);
document.getElementById("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  updateMatches();
  document.querySelector("#matches .link")?.click();
});
document.getElementById("zoom-in").addEventListener("click", () => map?.zoomBy(2));
document.getElementById("zoom-out").addEventListener("click", () => map?.zoomBy(0.5));
document.getElementById("zoom-all").addEventListener("click", () => map?.showAll());
addEventListener("click", ({ target }) => {
  if (target.dataset?.kind) selectItem(target.dataset.kind, Number(target.dataset.index));
});
addEventListener("pointerdown", ({ target, button }) => {
  if (button === 0 && target.dataset?.kind) clickDeadlineMs = performance.now() + MAX_CLICK_DURATION_MS;
});
for (const type of ["pointerup", "pointercancel", "blur"]) addEventListener(type, () => (clickDeadlineMs = 0));
addEventListener("keydown", handleShortcut);
addEventListener("keydown", moveFocusInPanel);
addEventListener("popstate", () => map && applyAddress(readAddress(layout)));
document.addEventListener("visibilitychange", updateAge);

drawLegend("Track", [...TRACK_STYLES.filter((style) => style !== DEAD_STYLE), ...BAND_STYLES]);
drawLegend("Trains", TRAIN_STYLES.slice(1));
showEmptySelection();
setInterval(updateAge, AGE_INTERVAL_MS);
pollObserver();
