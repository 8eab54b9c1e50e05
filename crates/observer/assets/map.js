// The map's viewport and input.
// A pixel of the map grows with the page's font size, so that a wall display stays legible.

import { Geometry } from "./geometry.js";
import { SEARCH_RADIUS_PIXELS, measureDistance } from "./lines.js";
import { Painter } from "./painter.js";

const MAX_PIXELS_PER_METRE = 20;
const BASE_FONT_PIXELS = 13;
/** Showing a selection zooms in until a block of average length is this long, if the selection fits. */
const FOCUSED_LINK_PIXELS = 260;
const FOCUSED_EXTENT_FRACTION = 0.7;
const CLICK_RADIUS_PIXELS = 12;
/** A click that hits nothing measures its distance to a train from a circle of this radius. */
const TRAIN_RADIUS_PIXELS = 5;
/** A curve's point is omitted within this distance of the previous one, on both axes. */
const MIN_LINE_PIXELS = 1;
const MAX_CLICK_MOVEMENT_PIXELS = 4;

/** Returns the fractions of a line between which it is within `0..limit` on one axis, or near it. */
function clipAxis(start, end, limit) {
  if (start === end) return [0, 1];
  const [first, second] = [(-SEARCH_RADIUS_PIXELS - start) / (end - start), (limit + SEARCH_RADIUS_PIXELS - start) / (end - start)];
  return [Math.min(first, second), Math.max(first, second)];
}

/** Shortens the line at `offset` in `lines` to the rectangle. Returns whether any of it is inside. */
function clipLine(lines, offset, width, height) {
  const [x1, y1, x2, y2] = lines.subarray(offset, offset + 4);
  const [startX, endX] = clipAxis(x1, x2, width);
  const [startY, endY] = clipAxis(y1, y2, height);
  const start = Math.max(0, startX, startY);
  const end = Math.min(1, endX, endY);
  lines.set([x1 + (x2 - x1) * start, y1 + (y2 - y1) * start, x1 + (x2 - x1) * end, y1 + (y2 - y1) * end], offset);
  return start <= end;
}

export class TrackMap {
  /** `{ blocks, link, chainLinks, area }`: the set to highlight, the link to circle, waiting trains to connect, and an area to show. */
  selection = null;
  /** The `status` of each area of a network. */
  areaStatuses = [];
  /** The number of lines in `lines`, and of the links to which they belong. */
  visibleCount = 0;
  visibleLinkCount = 0;
  #isDrawScheduled = false;
  /** Until the user moves the map, it keeps showing everything when a banner resizes it. */
  #isShowingAll = false;

  /** `handleSelection` receives the kind and index of what the user clicks. */
  constructor(canvas, layout, handleSelection, handleViewportChange) {
    Object.assign(this, { canvas, layout, handleSelection, handleViewportChange });
    const { blockNames } = layout;
    this.geometry = new Geometry(layout.geometry);
    this.linkBlocks = this.geometry.linkBlocks;
    const lineCount = this.geometry.points.length / 2 - this.linkBlocks.length;
    this.blockLinks = new Uint32Array(blockNames.length);
    this.blockFlags = new Uint8Array(blockNames.length);
    /** A retired block has a link of no length, which is neither drawn nor selected. */
    this.isLinkRetired = Uint8Array.from(this.linkBlocks, (block) => blockNames[block] === null);
    this.linkAreas = this.linkBlocks.map((block) => layout.areas.findLastIndex((area) => area.first_block <= block));
    this.trains = new Uint32Array(0);
    /** The response of `/api/link-flags`. It is empty if no switch has a known state. */
    this.linkFlags = new Uint8Array(0);
    /** The clipped screen coordinates of the straight parts of the visible links, in their order. */
    this.lines = new Float32Array(4 * lineCount);
    /** The link of each of `lines`. */
    this.visibleLinks = new Uint32Array(lineCount);
    this.bounds = this.geometry.computeBounds((link) => !this.isLinkRetired[link]);
    // A network has no track until an area has provided its layout.
    if (!Number.isFinite(this.bounds[0])) this.bounds = [0, 0, 1000, 1000];
    for (let link = this.linkBlocks.length - 1; link >= 0; link--) this.blockLinks[this.linkBlocks[link]] = link;
    this.painter = new Painter(this);
    this.#resizeCanvas();
    this.showAll();
    new ResizeObserver(() => this.#resizeCanvas()).observe(canvas);
    this.#listenForInput();
  }

  /** Takes the responses of `/api/map` and `/api/link-flags`, and the `areas` of `/api/state`. */
  setState(bytes, linkBytes, areas = []) {
    this.linkFlags = new Uint8Array(linkBytes);
    this.areaStatuses = areas.map(({ status }) => status);
    const trainByteCount = bytes.byteLength - this.blockFlags.length;
    this.trains = new Uint32Array(bytes, 0, trainByteCount / 4);
    this.blockFlags = new Uint8Array(bytes, trainByteCount);
    this.scheduleDraw();
  }

  /** The centre in layout metres, and the scale in pixels per metre. */
  getViewport() {
    return { x: this.centerX, y: this.centerY, scale: this.scale };
  }

  /** A `scale` of null zooms in as far as showing a block does. */
  setViewport({ x, y, scale }) {
    this.#isShowingAll = false;
    [this.centerX, this.centerY, this.scale] = [x, y, this.#clampScale(scale ?? this.#getFocusedScale())];
    this.scheduleDraw();
    this.handleViewportChange();
  }

  showAll() {
    this.setViewport(this.#fitViewport(this.bounds, 0.92));
    this.#isShowingAll = true;
  }

  /** Centres the selection, and zooms in on it as far as all of it stays visible. */
  showSelection() {
    const { blocks, area, link: selectedLink } = this.selection;
    const bounds = this.geometry.computeBounds((link) => link === selectedLink || this.linkAreas[link] === area || blocks.has(this.linkBlocks[link]));
    if (!Number.isFinite(bounds[0])) return;
    const { x, y, scale } = this.#fitViewport(bounds, FOCUSED_EXTENT_FRACTION);
    this.setViewport({ x, y, scale: Math.min(scale, Math.max(this.scale, this.#getFocusedScale())) });
  }

  centerLink(link) {
    const [x, y] = this.getLinkCenter(link);
    this.panBy(this.width / 2 - x, this.height / 2 - y);
  }

  isPointVisible(x, y) {
    return x >= 0 && y >= 0 && x <= this.width && y <= this.height;
  }

  isLinkVisible(link) {
    return this.isPointVisible(...this.getLinkCenter(link));
  }

  /** The block of the line with this index in `lines`. */
  getVisibleBlock(index) {
    return this.linkBlocks[this.visibleLinks[index]];
  }

  /** Whether the line with this index starts where the previous line of the same link ends. */
  #isContinuation(index) {
    const { lines, visibleLinks } = this;
    return index > 0 && visibleLinks[index] === visibleLinks[index - 1]
      && lines[4 * index] === lines[4 * index - 2] && lines[4 * index + 1] === lines[4 * index - 1];
  }

  /** Returns `{ block, first, last, length }` for each range of `lines` that is one polyline. */
  listPolylines(isBlockIncluded = () => true) {
    const { lines } = this;
    const polylines = [];
    for (let index = 0; index < this.visibleCount; index++) {
      if (!isBlockIncluded(this.getVisibleBlock(index))) continue;
      if (!this.#isContinuation(index)) polylines.push({ block: this.getVisibleBlock(index), first: index, last: index, length: 0 });
      const polyline = polylines.at(-1);
      polyline.last = index;
      polyline.length += Math.hypot(lines[4 * index + 2] - lines[4 * index], lines[4 * index + 3] - lines[4 * index + 1]);
    }
    return polylines;
  }

  /** Keeps the point at `x`, `y` on the screen where it is. */
  zoomBy(factor, x = this.width / 2, y = this.height / 2) {
    const [offsetX, offsetY] = [x - this.width / 2, y - this.height / 2];
    this.panBy(-offsetX, -offsetY);
    this.scale = this.#clampScale(this.scale * factor);
    this.panBy(offsetX, offsetY);
  }

  panBy(deltaX, deltaY) {
    const { centerX, centerY, scale } = this;
    this.setViewport({ x: centerX - deltaX / scale, y: centerY + deltaY / scale, scale });
  }

  scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#projectLinks();
      this.painter.drawMap();
    });
  }

  /** Returns the screen position of a point in layout metres. */
  projectPoint(x, y) {
    return [this.width / 2 + (x - this.centerX) * this.scale, this.height / 2 - (y - this.centerY) * this.scale];
  }

  getLinkCenter(link) {
    const { centers } = this.geometry;
    return this.projectPoint(centers[3 * link], centers[3 * link + 1]);
  }

  listVisibleTrains() {
    const visible = [];
    this.trains.forEach((word, train) => {
      const state = word & 7;
      const segment = word >>> 3;
      if (!state || !this.isLinkVisible(segment >>> 1)) return;
      const [x, y] = this.getLinkCenter(segment >>> 1);
      const angle = (segment & 1) * Math.PI - this.geometry.centers[3 * (segment >>> 1) + 2];
      visible.push({ train, state, x, y, angle, block: this.linkBlocks[segment >>> 1] });
    });
    return visible;
  }

  /** The viewport in which the bounds take `fraction` of the map. */
  #fitViewport([left, bottom, right, top], fraction) {
    const scale = fraction * Math.min(this.width / (right - left), this.height / (top - bottom));
    return { x: (left + right) / 2, y: (bottom + top) / 2, scale };
  }

  #getFocusedScale() {
    return FOCUSED_LINK_PIXELS / (this.geometry.meanLength || 1);
  }

  #clampScale(scale) {
    return Math.min(MAX_PIXELS_PER_METRE, Math.max(this.#fitViewport(this.bounds, 0.4).scale, scale));
  }

  #resizeCanvas() {
    const { canvas } = this;
    /** In CSS pixels. */
    this.pixelSize = parseFloat(getComputedStyle(document.documentElement).fontSize) / BASE_FONT_PIXELS;
    const lengths = [canvas.clientWidth, canvas.clientHeight].map((length) => Math.max(1, length));
    [this.width, this.height] = lengths.map((length) => length / this.pixelSize);
    [canvas.width, canvas.height] = lengths.map((length) => Math.ceil(length * devicePixelRatio));
    if (this.#isShowingAll) this.showAll();
    this.scheduleDraw();
  }

  #projectLinks() {
    const { lines, visibleLinks, scale, width, height } = this;
    const { points, pointStarts } = this.geometry;
    const originX = width / 2 - this.centerX * scale;
    const originY = height / 2 + this.centerY * scale;
    const margin = SEARCH_RADIUS_PIXELS;
    let count = 0, linkCount = 0;
    for (let link = 0; link < this.linkBlocks.length; link++) {
      if (this.isLinkRetired[link]) continue;
      const first = pointStarts[link], last = pointStarts[link + 1] - 1, previousCount = count;
      let startX = originX + points[2 * first] * scale, startY = originY - points[2 * first + 1] * scale;
      for (let point = first + 1; point <= last; point++) {
        const x1 = startX, y1 = startY;
        const x2 = originX + points[2 * point] * scale, y2 = originY - points[2 * point + 1] * scale;
        if (point < last && Math.max(Math.abs(x2 - x1), Math.abs(y2 - y1)) < MIN_LINE_PIXELS) continue;
        startX = x2;
        startY = y2;
        // Track just outside the screen is included, since it may be the nearest to a label.
        if (Math.max(x1, x2) < -margin || Math.max(y1, y2) < -margin || Math.min(x1, x2) > width + margin || Math.min(y1, y2) > height + margin) continue;
        lines[4 * count] = x1;
        lines[4 * count + 1] = y1;
        lines[4 * count + 2] = x2;
        lines[4 * count + 3] = y2;
        const isLong = Math.abs(x2 - x1) > width || Math.abs(y2 - y1) > height;
        if (!isLong || clipLine(lines, 4 * count, width, height)) visibleLinks[count++] = link;
      }
      if (count > previousCount) linkCount++;
    }
    this.visibleCount = count;
    this.visibleLinkCount = linkCount;
  }

  /** Selects the label or arrow that is drawn on top at the point, or else the nearest train or block. */
  #selectAt(x, y, radius) {
    const target = this.painter.findTarget(x, y);
    if (target) return this.handleSelection(target.kind, target.index);
    let nearest = { distance: radius };
    for (const train of this.painter.trains) {
      const distance = Math.hypot(train.x - x, train.y - y) - TRAIN_RADIUS_PIXELS;
      if (distance < nearest.distance) nearest = { distance, kind: "trains", index: train.train };
    }
    for (let index = 0; index < this.visibleCount; index++) {
      const distance = measureDistance(this.lines, index, x, y);
      if (distance < nearest.distance) nearest = { distance, kind: "blocks", index: this.getVisibleBlock(index) };
    }
    if (nearest.kind) this.handleSelection(nearest.kind, nearest.index);
  }

  #listenForInput() {
    const { canvas } = this;
    const locatePointer = (event) => [event.offsetX / this.pixelSize, event.offsetY / this.pixelSize];
    let drag = null;
    canvas.addEventListener("pointerdown", (event) => {
      if (event.button !== 0 || !event.isPrimary) return;
      drag = { x: event.clientX, y: event.clientY, distance: 0 };
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (!drag || !event.isPrimary) return;
      const [deltaX, deltaY] = [event.clientX - drag.x, event.clientY - drag.y];
      drag = { x: event.clientX, y: event.clientY, distance: drag.distance + Math.hypot(deltaX, deltaY) };
      this.panBy(deltaX / this.pixelSize, deltaY / this.pixelSize);
    });
    canvas.addEventListener("pointerup", (event) => {
      if (drag?.distance <= MAX_CLICK_MOVEMENT_PIXELS) this.#selectAt(...locatePointer(event), CLICK_RADIUS_PIXELS);
    });
    canvas.addEventListener("lostpointercapture", () => (drag = null));
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : 32);
      this.zoomBy(2 ** (-pixels / 250), ...locatePointer(event));
    }, { passive: false });
    canvas.addEventListener("keydown", (event) => {
      const step = event.shiftKey ? 8 : 80;
      const actions = {
        ArrowLeft: () => this.panBy(step, 0),
        ArrowRight: () => this.panBy(-step, 0),
        ArrowUp: () => this.panBy(0, step),
        ArrowDown: () => this.panBy(0, -step),
        "+": () => this.zoomBy(2),
        "-": () => this.zoomBy(0.5),
        0: () => this.showAll(),
        Enter: () => this.#selectAt(this.width / 2, this.height / 2, 4 * CLICK_RADIUS_PIXELS),
      };
      if (event.ctrlKey || event.metaKey || event.altKey || !actions[event.key]) return;
      event.preventDefault();
      actions[event.key]();
    });
  }
}
