// Places the labels of one frame, so that none overlaps another or can be taken for other track.

import { computeCellKey, describeLine, offsetPoint } from "./lines.js";
import { BACKGROUND, FONT, SELECTION_COLOR, STATION_COLOR, TEXT_COLOR, TRAIN_STYLES } from "./styles.js";

const LABEL_HEIGHT = 12;
const CELL_PIXELS = 4;
const MIN_LABELLED_LINK_PIXELS = 40;
/** Named stations are this far apart, so that their names leave the overview visible. */
const MIN_STATION_DISTANCE = 120;
/** The distance between a track and the middle of a label beside it. */
const SIDE_OFFSET = 13;
/** Any other track is at least this much further from a label beside a track than that track is. */
const MIN_SIDE_MARGIN = 2.5;
/** Other track is at least this far from the middle of a label that is on its own track. */
const MIN_INLINE_CLEARANCE = 10;
/** A label on its own track leaves this fraction of it visible, since its colour is the state. */
const MIN_UNCOVERED_FRACTION = 0.4;

/** Returns evenly spaced values from `-length / 2` to `length / 2`, at most `step` apart. */
function listOffsets(length, step) {
  const stepCount = Math.ceil(length / step);
  return Array.from({ length: stepCount + 1 }, (_, index) => length * (index / stepCount - 0.5));
}

export class Labeller {
  #reservedCells = new Set();

  constructor(context, view, lineIndex) {
    Object.assign(this, { context, view, lineIndex });
  }

  /** Returns whether the area is on the screen and free, and then reserves it. */
  reserveArea(x, y, width, angle = 0) {
    const frame = { x, y, cosine: Math.cos(angle), sine: Math.sin(angle) };
    const cells = [];
    for (const along of listOffsets(width, CELL_PIXELS)) {
      for (const across of listOffsets(LABEL_HEIGHT, CELL_PIXELS)) {
        const point = offsetPoint(frame, along, across);
        const cell = computeCellKey(...point, CELL_PIXELS);
        if (this.#reservedCells.has(cell) || !this.view.isPointVisible(...point)) return false;
        cells.push(cell);
      }
    }
    for (const cell of cells) this.#reservedCells.add(cell);
    return true;
  }

  /** Earlier stations take precedence. */
  drawStationNames(stations) {
    const { context, view } = this;
    context.font = `bold ${FONT}`;
    const points = [];
    for (const { name, blocks } of stations) {
      const [x, y] = view.getLinkCenter(view.blockLinks[blocks[blocks.length >>> 1]]);
      if (!view.isPointVisible(x, y)) continue;
      if (points.some((point) => Math.hypot(point.x - x, point.y - y) < MIN_STATION_DISTANCE)) continue;
      points.push({ x, y });
      const width = context.measureText(name).width + 8;
      const labelY = [y - 40, y + 40].find((candidate) => this.reserveArea(x, candidate, width));
      if (labelY !== undefined) this.#drawFlag(name, x, y, labelY, width, BACKGROUND, STATION_COLOR);
    }
    context.font = FONT;
  }

  /** Where labels would overlap, those of running trains are omitted first. */
  drawTrainNumbers(trains) {
    for (const { train, x, y, state } of trains.toSorted((left, right) => right.state - left.state)) {
      const width = this.context.measureText(train).width + 8;
      const labelY = [y - 21, y + 21].find((candidate) => this.reserveArea(x, candidate, width));
      if (labelY !== undefined) this.#drawFlag(train, x, y, labelY, width, TRAIN_STYLES[state].color, BACKGROUND);
    }
  }

  drawBlockNames() {
    const { view } = this;
    const { lines } = view;
    let labelledBlock = -1;
    for (let index = 0; index < view.visibleCount; index++) {
      const deltaX = lines[4 * index + 2] - lines[4 * index], deltaY = lines[4 * index + 3] - lines[4 * index + 1];
      if (deltaX ** 2 + deltaY ** 2 < MIN_LABELLED_LINK_PIXELS ** 2) continue;
      const block = view.getVisibleBlock(index);
      if (block !== labelledBlock && this.#drawBlockName(block, describeLine(lines, index))) labelledBlock = block;
    }
  }

  #drawFlag(text, x, y, labelY, width, fillColor, textColor) {
    const { context } = this;
    context.fillStyle = fillColor === BACKGROUND ? textColor : fillColor;
    context.fillRect(Math.round(x), Math.min(y, labelY), 1, Math.abs(labelY - y));
    context.fillStyle = fillColor;
    context.fillRect(x - width / 2, labelY - 7, width, 14);
    context.fillStyle = textColor;
    context.fillText(text, x, labelY + 0.5);
  }

  /** Tries both sides of `line` and then the line itself. Returns whether a position was free. */
  #drawBlockName(block, line) {
    const { context, view } = this;
    const name = view.layout.blockNames[block];
    const width = context.measureText(name).width + 4;
    const shift = (line.length - width) / 3;
    for (const across of [SIDE_OFFSET, -SIDE_OFFSET, 0]) {
      if (width > line.length * (across ? 1 : 1 - MIN_UNCOVERED_FRACTION)) continue;
      for (const along of [0, -shift, shift]) {
        const [x, y] = offsetPoint(line, along, across);
        if (!this.#isUnambiguous(block, line, along, across, width) || !this.reserveArea(x, y, width, line.angle)) continue;
        context.save();
        context.translate(x, y);
        context.rotate(line.angle);
        context.fillStyle = BACKGROUND;
        context.fillRect(-width / 2, -LABEL_HEIGHT / 2, width, LABEL_HEIGHT);
        context.fillStyle = view.selection?.blocks.has(block) ? SELECTION_COLOR : TEXT_COLOR;
        // A tick joins the label to its track.
        if (across) context.fillRect(-0.5, -across, 1, across - Math.sign(across) * (LABEL_HEIGHT / 2));
        context.fillText(name, 0, 0.5);
        context.restore();
        return true;
      }
    }
    return false;
  }

  /** Whether all of the label, including its outer edge, is nearer to `line` than to another block. */
  #isUnambiguous(block, line, along, across, width) {
    const outerEdge = across + Math.sign(across) * (LABEL_HEIGHT / 2);
    return listOffsets(width, LABEL_HEIGHT).every((offset) => [across, outerEdge].every((distance) => {
      const clearance = across ? Math.abs(distance) + MIN_SIDE_MARGIN : MIN_INLINE_CLEARANCE;
      return !this.lineIndex.hasOtherTrack(block, ...offsetPoint(line, along + offset, distance), clearance);
    }));
  }
}
