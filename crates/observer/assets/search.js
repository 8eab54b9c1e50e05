// Finds trains, stations and blocks, best match first.

import { createElement, formatCount } from "./text.js";

const MAX_MATCH_COUNT = 50;

/** Ignores letter case and accents. */
function foldText(text) {
  return text.normalize("NFD").replace(/\p{Mark}/gu, "").toLowerCase();
}

/** Whether `index` is inside a number or a word. */
function splitsToken(text, index) {
  return index > 0 && /^(\d\d|\p{Letter}{2})$/u.test(text.slice(index - 1, index + 1));
}

/** Lower is better: the fewest split numbers and words, so "3-17" finds H3-17 before H13-170. */
function rankMatch(name, query) {
  let rank = Infinity;
  for (let index = name.indexOf(query); index >= 0; index = name.indexOf(query, index + 1)) {
    rank = Math.min(rank, 2 * splitsToken(name, index) + splitsToken(name, index + query.length));
  }
  return rank;
}

export class Search {
  constructor(layout, describer) {
    this.describer = describer;
    this.stationCount = layout.stations.length;
    this.names = layout.stations.map(({ name }) => name).concat(layout.blockNames);
    this.foldedNames = this.names.map(foldText);
  }

  /** Returns the elements of the result list. */
  listMatches(text, trainCount) {
    const { describer, names, stationCount } = this;
    const [exactName, query] = [text.normalize(), foldText(text)];
    if (!query) return [];
    const matches = [];
    this.foldedNames.forEach((name, index) => {
      if (name.includes(query)) matches.push({ index, rank: names[index] === exactName ? -1 : rankMatch(name, query), length: name.length });
    });
    matches.sort((left, right) => left.rank - right.rank || left.length - right.length);
    const rows = matches.slice(0, MAX_MATCH_COUNT).map(({ index }) =>
      index < stationCount ? [describer.linkStation(index), " station"] : describer.describeBlock(index - stationCount));
    const train = Number(/^(?:train\s*)?(\d+)$/.exec(query)?.[1]);
    if (train < trainCount) rows.unshift([describer.linkTrain(train)]);
    if (matches.length > MAX_MATCH_COUNT) rows.push([`and ${formatCount(matches.length - MAX_MATCH_COUNT)} more`]);
    if (!rows.length) rows.push(["No train, station or block matches."]);
    return rows.map((children) => createElement("p", "muted", ...children));
  }
}
