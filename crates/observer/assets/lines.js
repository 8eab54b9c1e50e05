// Finds the track near a point of the screen.

const CELL_PIXELS = 32;
const STEP_PIXELS = 16;
/** Queries find every line within this distance. */
export const SEARCH_RADIUS_PIXELS = CELL_PIXELS - STEP_PIXELS / 2;

/** The distance from a point to the visible line with this index. */
export function measureDistance(lines, index, x, y) {
  const x1 = lines[4 * index], y1 = lines[4 * index + 1];
  const deltaX = lines[4 * index + 2] - x1, deltaY = lines[4 * index + 3] - y1;
  const projection = ((x - x1) * deltaX + (y - y1) * deltaY) / (deltaX ** 2 + deltaY ** 2 || 1);
  const fraction = Math.min(1, Math.max(0, projection));
  return Math.sqrt((x1 + deltaX * fraction - x) ** 2 + (y1 + deltaY * fraction - y) ** 2);
}

/**
 * The centre, length and unit direction, which never points to the left, of the chord from the start
 * of line `first` to the end of line `last`.
 */
export function describeLine(lines, first, last = first) {
  const [x1, y1, x2, y2] = [lines[4 * first], lines[4 * first + 1], lines[4 * last + 2], lines[4 * last + 3]];
  const length = Math.hypot(x2 - x1, y2 - y1);
  const angle = length ? Math.atan((y2 - y1) / (x2 - x1)) : 0;
  return { x: (x1 + x2) / 2, y: (y1 + y2) / 2, length, angle, cosine: Math.cos(angle), sine: Math.sin(angle) };
}

/** The point that is `along` and `across` from the centre of a result of `describeLine`. */
export function offsetPoint({ x, y, cosine, sine }, along, across) {
  return [x + along * cosine - across * sine, y + along * sine + across * cosine];
}

/** The inverse of `offsetPoint`: returns `[along, across]`. */
export function locatePoint({ x, y, cosine, sine }, pointX, pointY) {
  return [(pointX - x) * cosine + (pointY - y) * sine, (pointY - y) * cosine - (pointX - x) * sine];
}

/** Divides the polyline of the lines `first` to `last` into chords that are within `tolerance` of it. */
export function listChords(lines, first, last, tolerance) {
  const chord = describeLine(lines, first, last);
  for (let index = first + 1; index <= last; index++) {
    if (Math.abs(locatePoint(chord, lines[4 * index], lines[4 * index + 1])[1]) <= tolerance) continue;
    const middle = (first + last) >>> 1;
    return [...listChords(lines, first, middle, tolerance), ...listChords(lines, middle + 1, last, tolerance)];
  }
  return [chord];
}

export function computeCellKey(x, y, cellPixels) {
  return Math.floor(y / cellPixels) * 65536 + Math.floor(x / cellPixels);
}

/** A grid over the lines of one frame. The first query builds it. */
export class LineIndex {
  #cells = null;

  /** `view` is the `TrackMap`. */
  constructor(view) {
    this.view = view;
  }

  /** Whether track of a block other than `block` is within `distance` of the point. */
  hasOtherTrack(block, x, y, distance) {
    return this.#findOtherLine(block, x, y, (index) => measureDistance(this.view.lines, index, x, y) < distance);
  }

  /** The distances from the centre of `line` to other track, on its negative and its positive side. */
  measureClearance(block, line) {
    const { lines } = this.view;
    const clearances = [SEARCH_RADIUS_PIXELS, SEARCH_RADIUS_PIXELS];
    this.#findOtherLine(block, line.x, line.y, (index) => {
      const x1 = lines[4 * index] - line.x, y1 = lines[4 * index + 1] - line.y;
      const x2 = lines[4 * index + 2] - line.x, y2 = lines[4 * index + 3] - line.y;
      const along1 = x1 * line.cosine + y1 * line.sine, along2 = x2 * line.cosine + y2 * line.sine;
      if (along1 * along2 > 0 || along1 === along2) return;
      const fraction = along1 / (along1 - along2);
      const across = (y1 + (y2 - y1) * fraction) * line.cosine - (x1 + (x2 - x1) * fraction) * line.sine;
      const side = Number(across > 0);
      clearances[side] = Math.min(clearances[side], Math.abs(across));
    });
    return clearances;
  }

  #findOtherLine(block, x, y, isMatch) {
    this.#cells ??= this.#buildCells();
    for (const offsetY of [0, -CELL_PIXELS, CELL_PIXELS]) {
      for (const offsetX of [0, -CELL_PIXELS, CELL_PIXELS]) {
        const indexes = this.#cells.get(computeCellKey(x + offsetX, y + offsetY, CELL_PIXELS));
        if (indexes?.some((index) => this.view.getVisibleBlock(index) !== block && isMatch(index))) return true;
      }
    }
    return false;
  }

  #buildCells() {
    const { lines, visibleCount } = this.view;
    const cells = new Map();
    for (let index = 0; index < visibleCount; index++) {
      const x = lines[4 * index], y = lines[4 * index + 1];
      const deltaX = lines[4 * index + 2] - x, deltaY = lines[4 * index + 3] - y;
      const stepCount = Math.ceil(Math.hypot(deltaX, deltaY) / STEP_PIXELS) || 1;
      for (let step = 0; step <= stepCount; step++) {
        const key = computeCellKey(x + (deltaX * step) / stepCount, y + (deltaY * step) / stepCount, CELL_PIXELS);
        if (!cells.has(key)) cells.set(key, [index]);
        else if (cells.get(key).at(-1) !== index) cells.get(key).push(index);
      }
    }
    return cells;
  }
}
