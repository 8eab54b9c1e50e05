// The track's polylines in layout metres. A link is a pair of segments: link `k` is `2k` and `2k + 1`.

export class Geometry {
  /** Takes the response of `/api/geometry`. */
  constructor(bytes) {
    const [linkCount] = new Uint32Array(bytes, 0, 1);
    this.linkBlocks = new Uint32Array(bytes, 4, linkCount);
    /** Link `k` has the points from index `pointStarts[k]` up to `pointStarts[k + 1]`. */
    this.pointStarts = new Uint32Array(bytes, 4 + 4 * linkCount, linkCount + 1);
    /** `x` and `y` of each point. */
    this.points = new Float64Array(new Int32Array(bytes, 8 + 8 * linkCount)).map((decimetres) => decimetres / 10);
    /** `x`, `y` and the even segment's counterclockwise angle, halfway along each link. */
    this.centers = new Float64Array(3 * linkCount);
    this.meanLength = 0;
    for (let link = 0; link < linkCount; link++) {
      const [first, last] = [this.pointStarts[link], this.pointStarts[link + 1] - 1];
      let length = 0;
      for (let point = first; point < last; point++) length += Math.hypot(...this.#getDelta(point));
      this.meanLength += length / linkCount;
      this.centers.set(this.#interpolatePoint(first, last, length / 2), 3 * link);
    }
  }

  /** Returns `[left, bottom, right, top]` of the links that satisfy `isIncluded`. */
  computeBounds(isIncluded) {
    const { points, pointStarts } = this;
    let [left, bottom, right, top] = [Infinity, Infinity, -Infinity, -Infinity];
    for (let link = 0; link < this.linkBlocks.length; link++) {
      if (!isIncluded(link)) continue;
      for (let point = pointStarts[link]; point < pointStarts[link + 1]; point++) {
        const x = points[2 * point], y = points[2 * point + 1];
        [left, bottom, right, top] = [Math.min(left, x), Math.min(bottom, y), Math.max(right, x), Math.max(top, y)];
      }
    }
    return [left, bottom, right, top];
  }

  /** The vector from `point` to the next one. */
  #getDelta(point) {
    const { points } = this;
    return [points[2 * point + 2] - points[2 * point], points[2 * point + 3] - points[2 * point + 1]];
  }

  /** Returns `[x, y, angle]` at `distance` along the polyline from point `first` to point `last`. */
  #interpolatePoint(first, last, distance) {
    for (let point = first; ; point++) {
      const [deltaX, deltaY] = this.#getDelta(point);
      const length = Math.hypot(deltaX, deltaY);
      if (distance <= length || point + 1 === last) {
        const fraction = distance / (length || 1);
        return [this.points[2 * point] + deltaX * fraction, this.points[2 * point + 1] + deltaY * fraction, Math.atan2(deltaY, deltaX)];
      }
      distance -= length;
    }
  }
}
