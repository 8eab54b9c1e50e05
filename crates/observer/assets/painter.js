// Draws the visible track at one of two levels of detail. Coordinates are the map's pixels.

import { Labeller } from "./labels.js";
import { LineIndex, describeLine, locatePoint, offsetPoint } from "./lines.js";
import { Regions, drawBorderMark } from "./regions.js";
import { ALARM_STYLE, BACKGROUND, BAND_STYLES, BORDER_STYLE, FONT, LINK_PERMITTED, PERMITTED, RESTRICTED, SELECTION_COLOR, SWITCH_STYLES, TEXT_COLOR, TRACK_STYLES, TRAIN_STYLES, UNSET_STYLE } from "./styles.js";

/** With more visible links than this, stroking paths misses the frame rate without a GPU. */
const MAX_STROKED_LINK_COUNT = 2500;
const MAX_ENLARGED_TRAIN_COUNT = 1500;
/** With less of the map per train than this, in square pixels, train numbers would hide the track. */
const MIN_AREA_PER_TRAIN_LABEL = 4000;
const MIN_DIVIDED_LINK_PIXELS = 14;
/** Where a block of average length is this long, trains are arrows, however much track is visible. */
const MIN_DETAILED_LINK_PIXELS = 12;
/** Below this, parallel tracks are so close that lines of full width would cover each other. */
const MIN_FULL_WIDTH_LINK_PIXELS = 120;
const MIN_BAND_WIDTH = 4;
/** A restriction with less visible band than this on a link gets a mark on top of the track. */
const MIN_BAND_LENGTH = 12;
/** A mark is this much larger than in the overview, so that a train does not hide it. */
const MARK_MARGIN_PIXELS = 2;
const RESTRICTED_TRAIN_PIXELS = 3;
/** The side of a train that the overview draws over a label, and the distance within which it takes a click. */
const RAISED_TRAIN_PIXELS = 3;
/** Several restrictions on one block alternate in stripes of this length. */
const STRIPE_PIXELS = 9;
/** A gap of this length at each end of a link shows the boundary between blocks. */
const BOUNDARY_GAP_PIXELS = 1.5;

function setStroke(context, { color, width, dash = [] }, widthFactor = 1) {
  context.strokeStyle = color;
  context.lineWidth = Math.max(1, width * widthFactor);
  context.setLineDash(dash);
}

function drawArrow(context, x, y, angle, size, color) {
  context.save();
  context.translate(x, y);
  context.rotate(angle);
  context.beginPath();
  context.moveTo(size, 0);
  context.lineTo(-size * 0.8, size * 0.8);
  context.lineTo(-size * 0.8, -size * 0.8);
  context.closePath();
  setStroke(context, { color: BACKGROUND, width: 2 });
  context.stroke();
  context.fillStyle = color;
  context.fill();
  context.restore();
}

function drawRings(context, points, style) {
  context.beginPath();
  for (const [x, y] of points) {
    context.moveTo(x + style.radius, y);
    context.arc(x, y, style.radius, 0, 2 * Math.PI);
  }
  setStroke(context, style);
  context.stroke();
}

/** Whether the point is in the triangle of `drawArrow`. */
function isInArrow({ x, y, angle }, size, pointX, pointY) {
  const [along, across] = locatePoint({ x, y, cosine: Math.cos(angle), sine: Math.sin(angle) }, pointX, pointY);
  return along >= -size * 0.8 && Math.abs(across) <= ((size - along) * 0.8) / 1.8;
}

export function drawLegendSample(context, style) {
  if (style === BORDER_STYLE) return drawBorderMark(context, 12, 7, 5);
  if (style.radius) return drawRings(context, [[12, 7]], { ...style, radius: 5 });
  if (!style.width) return drawArrow(context, 12, 7, 0, 6, style.color);
  setStroke(context, style);
  context.globalAlpha = style.alpha ?? 1;
  context.stroke(new Path2D("M0 7H24"));
}

/** Returns the colour as a pixel of a little-endian RGBA image. */
function toPixel(color) {
  const [red, green, blue] = [1, 3, 5].map((index) => parseInt(color.slice(index, index + 2), 16));
  return 0xff000000 | (blue << 16) | (green << 8) | red;
}

export class Painter {
  /** The trains of the last frame, in drawing order. */
  trains = [];
  /** It is 0 if the last frame has no arrows. */
  #arrowSize = 0;
  /** The trains that the last frame has drawn over its labels. */
  #raisedTrains = [];
  #labeller = null;
  #image = null;

  /** `view` is the `TrackMap`. */
  constructor(view) {
    this.view = view;
    const { stations } = view.layout;
    this.stationsBySize = [...stations.keys()].sort((left, right) => stations[right].blocks.length - stations[left].blocks.length);
    this.context = view.canvas.getContext("2d", { alpha: false });
  }

  /** Returns the `kind` and `index` of the topmost label or arrow at the point, if there is one. */
  findTarget(x, y) {
    const raised = this.#raisedTrains.findLast((train) => Math.hypot(train.x - x, train.y - y) <= RAISED_TRAIN_PIXELS);
    if (raised) return { kind: "trains", index: raised.train };
    const arrow = this.trains.findLast((train) => isInArrow(train, this.#arrowSize, x, y));
    return this.#labeller?.findTarget(x, y) ?? (arrow && { kind: "trains", index: arrow.train });
  }

  drawMap() {
    const { context, view } = this;
    const ratio = view.canvas.width / view.width;
    context.setTransform(ratio, 0, 0, ratio, 0, 0);
    context.font = FONT;
    context.textAlign = "center";
    context.textBaseline = "middle";
    const trains = view.listVisibleTrains();
    const lineIndex = new LineIndex(view);
    const labeller = new Labeller(context, view, lineIndex);
    const regions = new Regions(context, view);
    const meanLinkPixels = view.geometry.meanLength * view.scale;
    const isDetailed = meanLinkPixels >= MIN_DETAILED_LINK_PIXELS;
    [this.trains, this.#raisedTrains, this.#labeller, this.#arrowSize] = [trains, [], labeller, 0];
    if (view.visibleLinkCount > MAX_STROKED_LINK_COUNT && !isDetailed) {
      this.#drawPixels(trains, ratio);
      regions.drawTints();
      this.#drawSelection();
      regions.drawNames(labeller);
      regions.drawBorders(labeller);
      labeller.drawStationNames(this.stationsBySize, trains);
      this.#raiseCoveredTrains(trains, labeller);
    } else {
      context.fillStyle = BACKGROUND;
      context.fillRect(0, 0, view.width, view.height);
      regions.drawTints();
      const polylines = view.listPolylines();
      const hidden = polylines.filter((polyline) => view.blockFlags[polyline.block] & RESTRICTED && this.#drawBand(polyline, lineIndex) < MIN_BAND_LENGTH);
      this.#drawPaths(polylines, meanLinkPixels >= MIN_FULL_WIDTH_LINK_PIXELS ? 1 : 0.6);
      this.#drawRestrictionMarks(hidden);
      for (const style of SWITCH_STYLES) if (isDetailed || style.size) drawRings(context, this.#listSwitchPoints(style), style);
      this.#drawSelection();
      this.#arrowSize = isDetailed ? 7 : 4.5;
      for (const { x, y, angle, state } of trains) drawArrow(context, x, y, angle, this.#arrowSize, TRAIN_STYLES[state].color);
      labeller.reserveTrains(trains);
      regions.drawNames(labeller);
      regions.drawBorders(labeller);
      labeller.drawStationNames(this.stationsBySize);
      if (isDetailed || trains.length * MIN_AREA_PER_TRAIN_LABEL <= view.width * view.height) labeller.drawTrainNumbers(trains);
      labeller.drawBlockNames(polylines);
    }
    this.#drawScale();
  }

  /** The overview has too many trains for its labels to avoid them all, so it draws those again. */
  #raiseCoveredTrains(trains, labeller) {
    this.#raisedTrains = trains.filter(({ x, y }) => labeller.findTarget(x, y));
    for (const { x, y, state } of this.#raisedTrains) {
      this.context.fillStyle = TRAIN_STYLES[state].color;
      this.context.fillRect(x - RAISED_TRAIN_PIXELS / 2, y - RAISED_TRAIN_PIXELS / 2, RAISED_TRAIN_PIXELS, RAISED_TRAIN_PIXELS);
    }
  }

  /** The bits of a link's block, and `PERMITTED`. */
  #getTrackFlags(link) {
    const { blockFlags, linkBlocks, linkFlags } = this.view;
    return blockFlags[linkBlocks[link]] | (linkFlags[link] & LINK_PERMITTED ? PERMITTED : 0);
  }

  /** Draws nested squares at the centre of each of `polylines`. */
  #drawRestrictionMarks(polylines) {
    const { context, view } = this;
    for (const { color, mask, size } of BAND_STYLES) {
      const side = size + MARK_MARGIN_PIXELS;
      context.fillStyle = color;
      for (const { first } of polylines.filter(({ block }) => view.blockFlags[block] & mask)) {
        const [x, y] = view.getLinkCenter(view.visibleLinks[first]);
        context.fillRect(Math.round(x - side / 2), Math.round(y - side / 2), side, side);
      }
    }
  }

  /** The centre of each visible link that has the flag of `style`. */
  #listSwitchPoints({ flag }) {
    const { view } = this;
    const points = [];
    view.linkFlags.forEach((flags, link) => {
      if (flags & flag && view.isLinkVisible(link)) points.push(view.getLinkCenter(link));
    });
    return points;
  }

  /** Writes an image directly, which takes a few nanoseconds per pixel of track. */
  #drawPixels(trains, ratio) {
    const { canvas, lines, visibleLinks, visibleCount, blockFlags } = this.view;
    const { width, height } = canvas;
    if (this.#image?.width !== width || this.#image.height !== height) this.#image = new ImageData(width, height);
    const pixels = new Int32Array(this.#image.data.buffer).fill(toPixel(BACKGROUND));
    const fillSquare = (x, y, size, pixel) => {
      const left = Math.floor(x * ratio - size / 2 + 0.5);
      const top = Math.floor(y * ratio - size / 2 + 0.5);
      if (left < 0 || top < 0 || left + size > width || top + size > height) return;
      for (let row = top; row < top + size; row++) {
        for (let column = left; column < left + size; column++) pixels[row * width + column] = pixel;
      }
    };
    const scaleSize = (size) => Math.max(1, Math.round(size * ratio));
    // A style that no line has is skipped.
    const lineFlags = new Uint16Array(visibleCount);
    const usedFlags = new Uint8Array(2 * PERMITTED);
    for (let index = 0; index < visibleCount; index++) usedFlags[(lineFlags[index] = this.#getTrackFlags(visibleLinks[index]))] = 1;
    const drawStyle = ({ color, mask, value, size }) => {
      if (!usedFlags.some((isUsed, flags) => isUsed && (flags & mask) === value)) return;
      const [pixel, pixelSize] = [toPixel(color), scaleSize(size)];
      for (let index = 0; index < visibleCount; index++) {
        if ((lineFlags[index] & mask) !== value) continue;
        const x = lines[4 * index], y = lines[4 * index + 1];
        const deltaX = lines[4 * index + 2] - x, deltaY = lines[4 * index + 3] - y;
        const stepCount = Math.ceil(Math.max(Math.abs(deltaX), Math.abs(deltaY)) * ratio) || 1;
        for (let step = 0; step < stepCount; step++) {
          fillSquare(x + (deltaX * step) / stepCount, y + (deltaY * step) / stepCount, pixelSize, pixel);
        }
      }
    };
    TRACK_STYLES.filter((style) => style !== ALARM_STYLE).forEach(drawStyle);
    for (let state = 1; state < TRAIN_STYLES.length; state++) {
      const { color, size } = TRAIN_STYLES[state];
      const [pixel, pixelSize] = [toPixel(color), scaleSize(trains.length > MAX_ENLARGED_TRAIN_COUNT ? size : size + 2)];
      for (const train of trains) if (train.state === state) fillSquare(train.x, train.y, pixelSize, pixel);
    }
    // Restrictions and alarms go on top, where thousands of trains cannot hide them.
    [...BAND_STYLES, ALARM_STYLE].forEach(drawStyle);
    for (const style of SWITCH_STYLES.filter(({ size }) => size)) {
      const [pixel, pixelSize] = [toPixel(style.color), scaleSize(style.size)];
      for (const [x, y] of this.#listSwitchPoints(style)) fillSquare(x, y, pixelSize, pixel);
    }
    // A train inside a restriction is drawn again, smaller than any band.
    const restrictedTrains = trains.filter(({ block }) => blockFlags[block] & RESTRICTED);
    for (const { x, y, state } of restrictedTrains) fillSquare(x, y, scaleSize(RESTRICTED_TRAIN_PIXELS), toPixel(TRAIN_STYLES[state].color));
    this.context.putImageData(this.#image, 0, 0);
  }

  /** A band ends halfway to the neighbouring track, and extends further on a side that is free. Returns the length that no other track covers. */
  #drawBand({ block, first, last, length }, lineIndex) {
    const { context, view } = this;
    const styles = BAND_STYLES.filter(({ mask }) => view.blockFlags[block] & mask);
    const stripeLength = Math.min(STRIPE_PIXELS, length / styles.length);
    let visibleLength = 0;
    for (let index = first; index <= last; index++) {
      const line = describeLine(view.lines, index);
      const [negativeLimit, positiveLimit] = lineIndex.measureClearance(block, line).map((clearance) => clearance / 2);
      const width = Math.min(styles[0].width, negativeLimit + positiveLimit);
      if (width >= 1.5 * MIN_BAND_WIDTH) visibleLength += line.length;
      const offset = Math.min(positiveLimit - width / 2, Math.max(width / 2 - negativeLimit, 0));
      const startSign = Math.sign(locatePoint(line, view.lines[4 * index], view.lines[4 * index + 1])[0]);
      // Consecutive lines overlap, so that a bend leaves no gap.
      const ends = [startSign * (line.length / 2), -startSign * (line.length / 2 + (index < last ? 1 : 0))];
      styles.forEach(({ color }, order) => {
        const dash = order ? [0, order * stripeLength, stripeLength, (styles.length - order - 1) * stripeLength] : [];
        setStroke(context, { color, width: Math.max(MIN_BAND_WIDTH, width), dash });
        context.beginPath();
        for (const along of ends) context.lineTo(...offsetPoint(line, along, offset));
        context.stroke();
      });
      context.lineDashOffset += line.length;
    }
    context.lineDashOffset = 0;
    return visibleLength;
  }

  /** Makes `polylines` the current path. */
  #tracePolylines(polylines) {
    const { context } = this;
    const { lines } = this.view;
    context.beginPath();
    for (const { first, last, length } of polylines) {
      for (let index = first; index <= last; index++) {
        const x1 = lines[4 * index], y1 = lines[4 * index + 1];
        const deltaX = lines[4 * index + 2] - x1, deltaY = lines[4 * index + 3] - y1;
        const inset = length > MIN_DIVIDED_LINK_PIXELS ? Math.min(1, BOUNDARY_GAP_PIXELS / Math.hypot(deltaX, deltaY)) : 0;
        if (index === first) context.moveTo(x1 + deltaX * inset, y1 + deltaY * inset);
        const end = index === last ? 1 - inset : 1;
        context.lineTo(x1 + deltaX * end, y1 + deltaY * end);
      }
    }
  }

  #drawPaths(polylines, widthFactor) {
    const { linkFlags, visibleLinks } = this.view;
    const isUnset = ({ first }) => linkFlags[visibleLinks[first]] & UNSET_STYLE.flag;
    this.context.globalAlpha = UNSET_STYLE.alpha;
    this.#strokeTrack(polylines.filter(isUnset), 0);
    this.context.globalAlpha = 1;
    this.#strokeTrack(polylines.filter((polyline) => !isUnset(polyline)), widthFactor);
  }

  /** No line is thinner than 1 pixel, whatever `widthFactor`. */
  #strokeTrack(polylines, widthFactor) {
    const { context } = this;
    const flags = polylines.map(({ first }) => this.#getTrackFlags(this.view.visibleLinks[first]));
    for (const style of TRACK_STYLES) {
      // Restricted track is thin, so that it does not cover a narrow band.
      for (const isRestricted of [false, true]) {
        this.#tracePolylines(polylines.filter((_, index) => (flags[index] & style.mask) === style.value && Boolean(flags[index] & RESTRICTED) === isRestricted));
        setStroke(context, isRestricted ? { ...style, width: MIN_BAND_WIDTH / 2 } : style, widthFactor);
        context.stroke();
      }
    }
  }

  #drawSelection() {
    const { context, view } = this;
    if (!view.selection) return;
    // The dots leave the track's own colour visible.
    this.#tracePolylines(view.listPolylines((block) => view.selection.blocks.has(block)));
    setStroke(context, { color: "#ffffff", width: 3, dash: [3, 9] });
    context.stroke();
    const { blocks, link } = view.selection;
    // A long block is recognized by its dots, and a circle would cross its label.
    if (link === undefined || (blocks.size && view.geometry.meanLength * view.scale >= MIN_FULL_WIDTH_LINK_PIXELS / 2)) return;
    setStroke(context, { color: SELECTION_COLOR, width: 2 });
    context.beginPath();
    context.arc(...view.getLinkCenter(link), 14, 0, 2 * Math.PI);
    context.stroke();
    setStroke(context, { color: TRAIN_STYLES[2].color, width: 1, dash: [4, 4] });
    context.beginPath();
    // The chain is curved, so that it does not cover the track between the trains.
    view.selection.chainLinks.map((chainLink) => view.getLinkCenter(chainLink)).forEach(([x2, y2], index, points) => {
      if (index === 0) return context.moveTo(x2, y2);
      const [x1, y1] = points[index - 1];
      context.quadraticCurveTo((x1 + x2) / 2 + (y2 - y1) / 5, (y1 + y2) / 2 - (x2 - x1) / 5, x2, y2);
    });
    context.stroke();
  }

  #drawScale() {
    const { context, view } = this;
    const magnitude = 10 ** Math.floor(Math.log10(140 / view.scale));
    const metres = magnitude * [5, 2, 1].find((factor) => factor * magnitude * view.scale <= 141);
    const length = metres * view.scale;
    context.fillStyle = TEXT_COLOR;
    context.fillRect(12, view.height - 12, length, 2);
    context.fillText(metres < 1000 ? `${metres} m` : `${metres / 1000} km`, 12 + length / 2, view.height - 21);
  }
}
