// Places the labels of one frame, so that none overlaps another or can be taken for other track or another train.

import { computeCellKey, listChords, locatePoint, offsetPoint } from "./lines.js";
import { BACKGROUND, FONT, SELECTION_COLOR, STATION_COLOR, TEXT_COLOR, TRAIN_STYLES } from "./styles.js";

const LABEL_HEIGHT = 12;
const FLAG_HEIGHT = 14;
/** The side of the square around a train's arrow that no label covers. */
const TRAIN_AREA_PIXELS = 16;
/** The distances between a train and the edge of its flag, and their directions, in order of preference. */
const FLAG_DISTANCES = [14, 22];
const FLAG_DIRECTIONS = [[0, -1], [0, 1], [1, 0], [-1, 0], [1, -1], [-1, -1], [1, 1], [-1, 1]];
/** Any other train is at least this much further from the middle of a flag than its own train is. */
const MIN_FLAG_MARGIN = 2;
/** A train between others is the nearest only along a narrow strip, in which these positions have no margin. */
const FALLBACK_FLAG_DISTANCES = [22, 34, 50];
/** A label follows a chord that is within this distance of its curve. It is less than `MIN_SIDE_MARGIN`. */
const CHORD_TOLERANCE = 2;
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

/** A rectangle around `x`, `y`. */
function createArea(x, y, width, height, angle = 0) {
  return { x, y, width, height, cosine: Math.cos(angle), sine: Math.sin(angle) };
}

/** Whether `isAccepted` holds for each point of a grid that covers `area`. */
function checkPoints(area, isAccepted) {
  const offsets = listOffsets(area.height, CELL_PIXELS);
  return listOffsets(area.width, CELL_PIXELS).every((along) => offsets.every((across) => isAccepted(...offsetPoint(area, along, across))));
}

/** Returns the preferred offsets from a train to the middle of its flag. */
function listFlagOffsets(width) {
  return FLAG_DISTANCES.flatMap((distance) =>
    FLAG_DIRECTIONS.map(([signX, signY]) => [signX * (distance + width / 2), signY * (distance + FLAG_HEIGHT / 2)]));
}

/** Returns offsets along and across the train's direction `angle`, and then between those. */
function listFallbackFlagOffsets(width, angle) {
  const directions = [0, 8, 4, 12, 2, 6, 10, 14, 1, 3, 5, 7, 9, 11, 13, 15].map((step) => angle + (step * Math.PI) / 8);
  return FALLBACK_FLAG_DISTANCES.flatMap((distance) =>
    directions.map((direction) => [Math.cos(direction), Math.sin(direction)].map((factor) => factor * (distance + width / 2))));
}

export class Labeller {
  #reservedCells = new Set();
  /** The area of each drawn label, with the `kind` and `index` of what it names. */
  #targets = [];

  constructor(context, view, lineIndex) {
    Object.assign(this, { context, view, lineIndex });
  }

  /** Returns the `kind` and `index` that the label at the point names, if there is one. */
  findTarget(x, y) {
    return this.#targets.findLast(({ area }) => {
      const [along, across] = locatePoint(area, x, y);
      return Math.abs(along) <= area.width / 2 && Math.abs(across) <= area.height / 2;
    });
  }

  /** Keeps all labels off the arrows, including those that overlap or are partly off the screen. */
  reserveTrains(trains) {
    for (const { x, y } of trains) this.#reserveArea(createArea(x, y, TRAIN_AREA_PIXELS, TRAIN_AREA_PIXELS));
  }

  /** Takes indexes of stations. Earlier ones take precedence. A name covers as few of `trains` as it can. */
  drawStationNames(stations, trains = []) {
    const { context, view } = this;
    context.font = `bold ${FONT}`;
    const points = [];
    for (const station of stations) {
      const { name, blocks } = view.layout.stations[station];
      const [x, y] = view.getLinkCenter(view.blockLinks[blocks[blocks.length >>> 1]]);
      if (!view.isPointVisible(x, y)) continue;
      if (points.some((point) => Math.hypot(point.x - x, point.y - y) < MIN_STATION_DISTANCE)) continue;
      points.push({ x, y });
      const width = context.measureText(name).width + 8;
      const countTrains = (area) => trains.filter((train) => Math.abs(train.x - x) <= width / 2 && Math.abs(train.y - area.y) <= FLAG_HEIGHT).length;
      const area = [y - 40, y + 40].map((labelY) => createArea(x, labelY, width, FLAG_HEIGHT))
        .sort((left, right) => countTrains(left) - countTrains(right))
        .find((candidate) => this.#allocateLabel(candidate, "stations", station));
      if (area) this.#drawFlag(name, x, y, area, BACKGROUND, STATION_COLOR);
    }
    context.font = FONT;
  }

  /** Draws `text` at the first free one of `points`, and prefers those where `isCovering` is false. A click on it selects `area`. */
  drawAreaName(text, area, points, { size, fillColor, textColor }, isCovering) {
    const { context } = this;
    context.font = `bold ${FONT.replace(/^\d+/, size)}`;
    const [width, height] = [context.measureText(text).width + size, size * 1.4];
    const allocateLabel = ([x, y]) => this.#allocateLabel(createArea(x, y, width, height), "areas", area);
    const point = points.find(([x, y]) => !isCovering({ x, y, width, height }) && allocateLabel([x, y])) ?? points.find(allocateLabel);
    if (point) this.#drawFlag(text, ...point, createArea(...point, width, height), fillColor, textColor);
  }

  /** Draws `text` above or below the point. A click on it selects nothing. */
  drawNote(text, x, y, color) {
    const width = this.context.measureText(text).width + 8;
    const area = [-56, 56, -72, 72].map((offset) => createArea(x, y + offset, width, FLAG_HEIGHT)).find((candidate) => this.#allocateLabel(candidate));
    if (area) this.#drawFlag(text, x, y, area, BACKGROUND, color);
  }

  /** Where labels would overlap, those of running trains are omitted first. */
  drawTrainNumbers(trains) {
    const remaining = [];
    for (const train of trains.toSorted((left, right) => right.state - left.state)) {
      if (!this.#drawTrainNumber(train, trains, listFlagOffsets, MIN_FLAG_MARGIN)) remaining.push(train);
    }
    for (const train of remaining) this.#drawTrainNumber(train, trains, listFallbackFlagOffsets, 0);
  }

  /** Takes the result of `TrackMap.listPolylines`. */
  drawBlockNames(polylines) {
    let labelledBlock = -1;
    for (const { block, first, last, length } of polylines) {
      if (block === labelledBlock || length < MIN_LABELLED_LINK_PIXELS) continue;
      const chords = listChords(this.view.lines, first, last, CHORD_TOLERANCE);
      if (chords.some((chord) => this.#drawBlockName(block, chord))) labelledBlock = block;
    }
  }

  #reserveArea(area) {
    checkPoints(area, (x, y) => this.#reservedCells.add(computeCellKey(x, y, CELL_PIXELS)));
  }

  /** Returns whether `area` is on the screen and free, and then reserves it. */
  #allocateLabel(area, kind, index) {
    if (!checkPoints(area, (x, y) => this.view.isPointVisible(x, y) && !this.#reservedCells.has(computeCellKey(x, y, CELL_PIXELS)))) return false;
    this.#reserveArea(area);
    if (kind) this.#targets.push({ area, kind, index });
    return true;
  }

  /**
   * Returns whether a position was free. The flag is nearest to its own train by more than `margin`,
   * and therefore so is every point of the line that joins them.
   */
  #drawTrainNumber({ train, x, y, state, angle }, trains, listCandidates, margin) {
    const width = this.context.measureText(train).width + 8;
    const range = 2 * (width + FALLBACK_FLAG_DISTANCES.at(-1));
    const neighbours = trains.filter((other) => Math.abs(other.x - x) < range && Math.abs(other.y - y) < range && other.train !== train);
    for (const [offsetX, offsetY] of listCandidates(width, angle)) {
      const area = createArea(x + offsetX, y + offsetY, width, FLAG_HEIGHT);
      const clearance = Math.hypot(offsetX, offsetY) + margin;
      if (neighbours.some((other) => (area.x - other.x) ** 2 + (area.y - other.y) ** 2 <= clearance ** 2)) continue;
      if (!this.#allocateLabel(area, "trains", train)) continue;
      this.#drawFlag(train, x, y, area, TRAIN_STYLES[state].color, BACKGROUND);
      return true;
    }
    return false;
  }

  #drawFlag(text, x, y, area, fillColor, textColor) {
    const { context } = this;
    context.strokeStyle = fillColor === BACKGROUND ? textColor : fillColor;
    context.lineWidth = 1;
    context.setLineDash([]);
    context.beginPath();
    context.moveTo(x, y);
    context.lineTo(area.x, area.y);
    context.stroke();
    context.fillStyle = fillColor;
    context.fillRect(area.x - area.width / 2, area.y - area.height / 2, area.width, area.height);
    context.fillStyle = textColor;
    context.fillText(text, area.x, area.y + 0.5);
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
        if (!this.#isUnambiguous(block, line, along, across, width)) continue;
        if (!this.#allocateLabel(createArea(x, y, width, LABEL_HEIGHT, line.angle), "blocks", block)) continue;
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
