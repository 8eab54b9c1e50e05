// Keeps the selection and the viewport in the address, as in `#block=H3-20&x=1200&y=-80&scale=0.5`.

/** Browsers limit the rate of changes to the history. */
const WRITE_DELAY_MS = 350;
const PARAMETERS = { trains: "train", blocks: "block", restrictions: "restriction", stations: "station", areas: "area" };

let writeTimer = null;

/** Blocks, stations and areas are given by name, and the other kinds by number. */
function formatItem(layout, { kind, index }) {
  if (kind === "blocks") return layout.blockNames[index] ?? layout.retiredBlockNames.get(index);
  return kind in layout ? layout[kind][index].name : index;
}

/** Returns -1 if no item matches. A live block takes precedence over retired ones of the same name. */
function parseItem(layout, kind, value) {
  if (kind in layout) return layout[kind].findIndex(({ name }) => name === value);
  if (kind !== "blocks") return /^\d{1,15}$/.test(value) ? Number(value) : -1;
  const block = layout.blockNames.indexOf(value);
  return block >= 0 ? block : ([...layout.retiredBlockNames].findLast(([, name]) => name === value)?.[0] ?? -1);
}

/** Returns `{ selection, viewport }`. Each is null if it is absent or invalid, and so is the viewport's `scale`. */
export function readAddress(layout) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const [x, y, scale] = ["x", "y", "scale"].map((name) => Number(parameters.get(name) || NaN));
  const viewport = [x, y].every(Number.isFinite) ? { x, y, scale: scale > 0 ? scale : null } : null;
  const kind = Object.keys(PARAMETERS).find((candidate) => parameters.has(PARAMETERS[candidate]));
  return { selection: kind ? { kind, index: parseItem(layout, kind, parameters.get(PARAMETERS[kind])) } : null, viewport };
}

function formatAddress(layout, { selection, viewport }) {
  const parameters = new URLSearchParams();
  if (selection?.index >= 0) parameters.set(PARAMETERS[selection.kind], formatItem(layout, selection));
  parameters.set("x", viewport.x.toFixed(1));
  parameters.set("y", viewport.y.toFixed(1));
  parameters.set("scale", viewport.scale.toPrecision(5));
  return `#${parameters}`;
}

/** Adds `view` to the history, so that Back returns to `previousView`. */
export function pushAddress(layout, previousView, view) {
  history.replaceState(null, "", formatAddress(layout, previousView));
  history.pushState(null, "", formatAddress(layout, view));
}

/** `getView` returns what `readAddress` does. */
export function scheduleAddressUpdate(layout, getView) {
  writeTimer ??= setTimeout(() => {
    writeTimer = null;
    history.replaceState(null, "", formatAddress(layout, getView()));
  }, WRITE_DELAY_MS);
}
