// Updates panels in place, so that focus, selected text and the row under the pointer survive.

import { createElement } from "./text.js";

/** Rows beyond this index do not keep their position, which bounds a list that is held for long. */
const MAX_HELD_ROW_COUNT = 100;

/** Replaces only the nodes that differ. A row with the same key is kept, whatever its class and height. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.isEqualNode(child)) return;
    else if (child.dataset?.key !== undefined && child.dataset.key === current.dataset?.key) {
      current.className = child.className;
      current.style.minHeight = child.style.minHeight;
      updateChildren(current, [...child.childNodes]);
    } else if (child.hasChildNodes() && current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** If the focused link is replaced, the focus moves to an equal one, or to its row or its panel. */
export function updatePanel(id, ...children) {
  const panel = document.getElementById(id);
  const focused = panel.contains(document.activeElement) ? document.activeElement : null;
  const rowKey = focused?.closest("[data-key]")?.dataset.key;
  updateChildren(panel, [...createElement("div", "", ...children).childNodes]);
  if (!focused || focused.isConnected) return;
  const row = [...panel.querySelectorAll("[data-key]")].find(({ dataset }) => dataset.key === rowKey);
  const links = [...(row ?? panel).querySelectorAll(".link")];
  (links.find((link) => link.isEqualNode(focused)) ?? (row && links[0]) ?? panel).focus({ preventScroll: true });
}

/**
 * Returns the list items of panel `id` for `rows`, a map from keys to children. While the user points
 * at the panel or moves through it by keyboard, each row keeps its index and does not shrink: an
 * obsolete one is struck through, and a new one comes last. A row grows rather than hide its text.
 */
export function arrangeRows(id, rows) {
  const panel = document.getElementById(id);
  const isHeld = panel.matches(":hover, :has(:focus-visible)");
  const heldRows = isHeld ? [...panel.querySelectorAll("li")].slice(0, MAX_HELD_ROW_COUNT) : [];
  const items = new Map();
  for (const row of heldRows) {
    const children = rows.get(row.dataset.key);
    const item = createElement("li", children ? "" : "obsolete", ...(children ?? row.cloneNode(true).childNodes));
    item.style.minHeight = `${row.getBoundingClientRect().height}px`;
    items.set(row.dataset.key, item);
  }
  for (const [key, children] of rows) if (!items.has(key)) items.set(key, createElement("li", "", ...children));
  for (const [key, item] of items) item.dataset.key = key;
  return [...items.values()];
}

/** A panel is one tab stop. The arrow keys, Home and End move through its links, or through the search's matches. */
export function moveFocusInPanel(event) {
  const panel = event.target.closest?.("section, #search-form");
  const links = [...(panel?.querySelectorAll(panel.id === "search-form" ? "input, .link:first-of-type" : ".link") ?? [])];
  const index = links.indexOf(event.target);
  const ends = event.target.matches?.("input") ? {} : { Home: 0, End: links.length - 1 };
  const link = links[{ ArrowDown: index + 1, ArrowUp: index - 1, ...ends }[event.key]];
  if (!link) return;
  event.preventDefault();
  link.focus();
}
