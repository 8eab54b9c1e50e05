// Shows a network's areas on the map: a tint around their track, their names, and their borders.

import { AREA_LABELS } from "./areas.js";
import { AREA_TINTS, BACKGROUND, BORDER_STYLE, DEAD_COLOR, DEAD_TINT, FONT, TEXT_COLOR } from "./styles.js";

const CELL_PIXELS = 8;
/** An area's tint extends this many cells beyond its track, unless another area's track is nearer. */
const MARGIN_CELL_COUNT = 4;
const HATCH_PIXELS = 16;
/** In a smaller region, a large name would hide the neighbours. */
const MIN_LARGE_NAME_CELL_COUNT = 400;
const NO_AREA = -1;
/** With more visible borders than this, their marks are small. With at most the other count, they are named. */
const MAX_ENLARGED_BORDER_COUNT = 40;
const MAX_NAMED_BORDER_COUNT = 6;

export function drawBorderMark(context, x, y, size) {
  context.beginPath();
  for (const [signX, signY] of [[1, 0], [0, 1], [-1, 0], [0, -1]]) context.lineTo(x + signX * size, y + signY * size);
  context.closePath();
  context.setLineDash([]);
  [context.lineWidth, context.strokeStyle] = [1.5, BORDER_STYLE.color];
  context.stroke();
}

/** A grid over one frame, in which each cell belongs to the area of the nearest track. */
export class Regions {
  /** `view` is the `TrackMap`. */
  constructor(context, view) {
    Object.assign(this, { context, view });
    [this.columnCount, this.rowCount] = [view.width, view.height].map((length) => Math.ceil(length / CELL_PIXELS));
    this.cells = new Int16Array(this.columnCount * this.rowCount).fill(NO_AREA);
    if (!view.layout.areas.length) return;
    this.#markTrack();
    /** 1 for each cell with track of a live area. */
    this.hasLiveTrack = Uint8Array.from(this.cells, (area) => area !== NO_AREA && this.#isLive(area));
    for (let step = 0; step < MARGIN_CELL_COUNT; step++) this.#growRegions(step % 2 === 1);
  }

  /** Changes only what is as dark as the background. */
  drawTints() {
    const { context, view, cells, columnCount, rowCount } = this;
    if (!view.layout.areas.length) return;
    const image = new ImageData(columnCount, rowCount);
    const deadCells = new Path2D();
    cells.forEach((area, cell) => {
      if (area === NO_AREA) return;
      image.data.set(this.#isLive(area) ? AREA_TINTS[area % AREA_TINTS.length] : DEAD_TINT, 4 * cell);
      if (this.#isLive(area) || (cell % columnCount && cells[cell - 1] === area)) return;
      let count = 1;
      while ((cell + count) % columnCount && cells[cell + count] === area) count++;
      deadCells.rect((cell % columnCount) * CELL_PIXELS, Math.floor(cell / columnCount) * CELL_PIXELS, count * CELL_PIXELS, CELL_PIXELS);
    });
    const canvas = new OffscreenCanvas(columnCount, rowCount);
    canvas.getContext("2d").putImageData(image, 0, 0);
    context.save();
    context.globalCompositeOperation = "lighten";
    context.drawImage(canvas, 0, 0, columnCount * CELL_PIXELS, rowCount * CELL_PIXELS);
    context.clip(deadCells);
    context.beginPath();
    for (let x = 0; x < view.width + view.height; x += HATCH_PIXELS) {
      context.moveTo(x, 0);
      context.lineTo(x - view.height, view.height);
    }
    context.setLineDash([]);
    [context.lineWidth, context.strokeStyle] = [2, `${DEAD_COLOR}a0`];
    context.stroke();
    context.restore();
  }

  drawBorders(labeller) {
    const { context, view } = this;
    const borders = view.layout.borders.map(({ name, x, y }) => [name, ...view.projectPoint(x, y)]).filter(([, x, y]) => view.isPointVisible(x, y));
    for (const [name, x, y] of borders) {
      drawBorderMark(context, x, y, borders.length > MAX_ENLARGED_BORDER_COUNT ? 2.5 : 6);
      if (borders.length <= MAX_NAMED_BORDER_COUNT) labeller.drawNote(`border ${name}`, x, y, BORDER_STYLE.color);
    }
  }

  /** Each name is on a cell of its area, near the area's middle, and if possible hides no live track. */
  drawNames(labeller) {
    const { context, view, cells, columnCount } = this;
    const areaPoints = view.layout.areas.map(() => []);
    cells.forEach((area, cell) => areaPoints[area]?.push([((cell % columnCount) + 0.5) * CELL_PIXELS, (Math.floor(cell / columnCount) + 0.5) * CELL_PIXELS]));
    const areas = [...areaPoints.keys()].sort((left, right) => this.#isLive(left) - this.#isLive(right));
    for (const area of areas) {
      const [points, isLive] = [areaPoints[area], this.#isLive(area)];
      const [middleX, middleY] = [0, 1].map((axis) => points.reduce((sum, point) => sum + point[axis], 0) / points.length);
      const measureDistance = ([x, y]) => (x - middleX) ** 2 + (y - middleY) ** 2;
      points.sort((left, right) => measureDistance(left) - measureDistance(right));
      const { name } = view.layout.areas[area];
      const style = isLive ? { size: 13, fillColor: `${BACKGROUND}b0`, textColor: TEXT_COLOR } : { size: points.length < MIN_LARGE_NAME_CELL_COUNT ? 11 : 20, fillColor: DEAD_COLOR, textColor: "#ffffff" };
      const text = isLive ? name : `${name} ${AREA_LABELS[view.areaStatuses[area]]}`;
      labeller.drawAreaName(text, area, points, style, (rectangle) => this.#coversLiveTrack(rectangle));
    }
    context.font = FONT;
  }

  #coversLiveTrack({ x, y, width, height }) {
    const [left, right, top, bottom] = [x - width / 2, x + width / 2, y - height / 2, y + height / 2].map((it) => Math.floor(it / CELL_PIXELS));
    for (let row = top; row <= bottom; row++) {
      for (let column = left; column <= right; column++) if (this.hasLiveTrack[row * this.columnCount + column]) return true;
    }
    return false;
  }

  #isLive(area) {
    return (this.view.areaStatuses[area] ?? "live") === "live";
  }

  #markTrack() {
    const { cells, columnCount } = this;
    const { lines, visibleLinks, visibleCount, linkAreas, width, height } = this.view;
    const isDead = [false, ...this.view.layout.areas.map((_, area) => !this.#isLive(area))];
    for (let index = 0; index < visibleCount; index++) {
      const startX = lines[4 * index], startY = lines[4 * index + 1];
      const deltaX = lines[4 * index + 2] - startX, deltaY = lines[4 * index + 3] - startY;
      const stepCount = Math.ceil((Math.abs(deltaX) + Math.abs(deltaY)) / CELL_PIXELS) || 1;
      for (let step = 0.5; step < stepCount; step++) {
        const x = startX + (deltaX * step) / stepCount, y = startY + (deltaY * step) / stepCount;
        if (x < 0 || y < 0 || x >= width || y >= height) continue;
        const cell = Math.floor(y / CELL_PIXELS) * columnCount + Math.floor(x / CELL_PIXELS);
        // Track of a dead area is hatched even beside that of a live one.
        if (!isDead[cells[cell] + 1]) cells[cell] = linkAreas[visibleLinks[index]];
      }
    }
  }

  /** Growing diagonally in every other step rounds the corners. */
  #growRegions(isDiagonal) {
    const { cells, columnCount, rowCount } = this;
    const previous = cells.slice();
    const steps = [[-1, 0], [1, 0], [0, -1], [0, 1], ...(isDiagonal ? [[-1, -1], [1, 1], [1, -1], [-1, 1]] : [])];
    for (const [stepX, stepY] of steps) {
      for (let row = Math.max(0, -stepY); row < rowCount - Math.max(0, stepY); row++) {
        for (let column = Math.max(0, -stepX); column < columnCount - Math.max(0, stepX); column++) {
          const cell = row * columnCount + column;
          if (cells[cell] === NO_AREA) cells[cell] = previous[cell + stepY * columnCount + stepX];
        }
      }
    }
  }
}
