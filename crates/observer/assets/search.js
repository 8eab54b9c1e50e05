// Finds trains, areas, stations and blocks, best match first.

import { createElement, formatCount, quoteText } from "./text.js";

const MAX_MATCH_COUNT = 50;

const UMLAUT_SPELLINGS = { ä: "ae", ö: "oe", ü: "ue" };

/**
 * Returns the forms in which `text` is compared: without letter case, accents, or spaces between a word
 * and a number. "ß" becomes "ss", and "Köln" becomes both "koln" and "koeln".
 */
function listSpellings(text) {
  // Most of a large layout's names take this shortcut.
  if (/^[!-~]*$/.test(text)) return [text.toLowerCase()];
  const lowercase = text.normalize().toLowerCase().replaceAll("ß", "ss").replace(/(?<=\p{Letter})\s+(?=\d)|(?<=\d)\s+(?=\p{Letter})/gu, "");
  const spellings = new Set([lowercase, lowercase.replace(/[äöü]/g, (letter) => UMLAUT_SPELLINGS[letter])]);
  return [...spellings].map((spelling) => spelling.normalize("NFD").replace(/\p{Mark}/gu, ""));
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

function createItem(name, kind, index) {
  return { name, spellings: listSpellings(name), kind, index };
}

export class Search {
  constructor(layout, describer) {
    this.describer = describer;
    this.layoutItems = [
      ...layout.areas.map(({ name }, area) => createItem(name, "areas", area)),
      ...layout.stations.map(({ name }, station) => createItem(name, "stations", station)),
      ...layout.blockNames.flatMap((name, block) => (name === null ? [] : [createItem(name, "blocks", block)])),
      ...[...layout.retiredBlockNames].map(([block, name]) => createItem(name, "blocks", block)),
    ];
    this.trainItems = [];
  }

  /** Takes the response of `/api/train-names`. */
  setTrainNames(entries) {
    this.trainItems = entries.map(([train, name]) => createItem(name, "trains", train));
  }

  /** Returns the elements of the result list. */
  listMatches(text, trainCount) {
    const [exactName, queries] = [text.normalize(), listSpellings(text)];
    if (!queries[0]) return [];
    const rankItem = ({ spellings }) => Math.min(...spellings.flatMap((name) => queries.map((query) => rankMatch(name, query))));
    const compareMatches = (left, right) => left.rank - right.rank || left.item.name.length - right.item.name.length;
    const matches = [];
    let matchCount = 0;
    for (const items of [this.layoutItems, this.trainItems]) {
      for (const item of items) {
        if (!item.spellings.some((name) => queries.some((query) => name.includes(query)))) continue;
        matchCount++;
        // Ranking is slow, so it is skipped if even the best rank would not be listed.
        const [match, worst] = [{ item, rank: item.name === exactName ? -1 : 0 }, matches[MAX_MATCH_COUNT - 1]];
        if (worst && compareMatches(match, worst) >= 0) continue;
        if (match.rank === 0) match.rank = rankItem(item);
        matches.splice(matches.findLastIndex((other) => compareMatches(other, match) <= 0) + 1, 0, match);
        matches.splice(MAX_MATCH_COUNT);
      }
    }
    const rows = matches.map(({ item }) => this.#describeItem(item));
    const train = Number(/^(?:train\s*)?(\d+)$/.exec(queries[0])?.[1]);
    if (train < trainCount) rows.unshift([this.describer.linkTrain(train)]);
    if (matchCount > MAX_MATCH_COUNT) rows.push([`and ${formatCount(matchCount - MAX_MATCH_COUNT)} more`]);
    if (!rows.length) rows.push(["No train, station or block matches."]);
    return rows.map((children) => createElement("p", "muted", ...children));
  }

  #describeItem({ name, kind, index }) {
    if (kind === "areas") return [this.describer.linkArea(index), " area"];
    if (kind === "stations") return [this.describer.linkStation(index), " station"];
    if (kind === "trains") return [this.describer.linkTrain(index), ...quoteText(name)];
    return this.describer.describeBlock(index);
  }
}
