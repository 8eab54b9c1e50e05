// Keeps the selection and the viewport in the address, as in `#block=H3-20&x=1200&y=-80&scale=0.5`.

/** Browsers limit the rate of changes to the history. */
const WRITE_DELAY_MS = 350;
const PARAMETERS = { trains: "train", blocks: "block", restrictions: "restriction", stations: "station" };

let writeTimer = null;

/** Blocks and stations are given by name, and the other kinds by number. */
function listNames(layout, kind) {
  return { blocks: layout.blockNames, stations: layout.stations.map(({ name }) => name) }[kind];
}

/** Returns `{ selection, viewport }`. Each is null if it is absent or invalid. */
export function readAddress(layout) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const [x, y, scale] = ["x", "y", "scale"].map((name) => Number(parameters.get(name) ?? NaN));
  const viewport = [x, y, scale].every(Number.isFinite) && scale > 0 ? { x, y, scale } : null;
  const kind = Object.keys(PARAMETERS).find((candidate) => parameters.has(PARAMETERS[candidate]));
  const value = parameters.get(PARAMETERS[kind]);
  const index = listNames(layout, kind)?.indexOf(value) ?? (/^\d{1,15}$/.test(value) ? Number(value) : -1);
  return { selection: kind ? { kind, index } : null, viewport };
}

/** `getView` returns what `readAddress` does. */
export function scheduleAddressUpdate(layout, getView) {
  writeTimer ??= setTimeout(() => {
    writeTimer = null;
    const { selection, viewport } = getView();
    const parameters = new URLSearchParams();
    if (selection?.index >= 0) {
      parameters.set(PARAMETERS[selection.kind], listNames(layout, selection.kind)?.[selection.index] ?? selection.index);
    }
    parameters.set("x", viewport.x.toFixed(1));
    parameters.set("y", viewport.y.toFixed(1));
    parameters.set("scale", viewport.scale.toPrecision(5));
    history.replaceState(null, "", `#${parameters}`);
  }, WRITE_DELAY_MS);
}
