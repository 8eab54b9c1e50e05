// Finds trains, restrictions, areas, stations, blocks, switches and borders, best match first.

import { createElement, createLink, formatCount, getLocalRestrictionId, quoteText } from "./text.js";

const MAX_MATCH_COUNT = 50;

const UMLAUT_SPELLINGS = { ä: "ae", ö: "oe", ü: "ue" };

/** Punctuation between words and numbers becomes one space, or nothing between a letter and a digit. */
function normalizeSeparators(text) {
  return text.replace(/[\s\p{Dash}_/.,()]+/gu, " ").replace(/(?<=\p{Letter}) (?=\d|$)|(?<=\d) (?=\p{Letter})/gu, "");
}

/**
 * Returns the forms in which `text` is compared: without letter case, accents, or differences between
 * separators. "ß" becomes "ss", and "Köln" becomes both "koln" and "koeln".
 */
function listSpellings(text) {
  // Most of a large layout's names take this shortcut.
  if (/^[!-~]*$/.test(text)) return [normalizeSeparators(text.toLowerCase())];
  const lowercase = normalizeSeparators(text.normalize().toLowerCase().replaceAll("ß", "ss"));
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

/** Negative for a name that differs from `text` in at most its letter case, and otherwise 0. */
function rankExactMatch(name, text) {
  if (name === text) return -2;
  return name.length === text.length && name.toLowerCase() === text.toLowerCase() ? -1 : 0;
}

/** The `index` of a switch or a border is that of its block. */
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
      ...layout.switchNames.map(([block, name]) => createItem(name, "switch", block)),
      ...layout.borders.filter(({ block }) => block !== null).map(({ name, block }) => createItem(name, "border", block)),
    ];
    this.trainItems = [];
  }

  /** Takes the response of `/api/train-names`. */
  setTrainNames(entries) {
    this.trainItems = entries.map(([train, name]) => createItem(name, "trains", train));
  }

  /** Returns the elements of the result list. `railway` is that of `/api/state`, and `positions` is `TrackMap.trains`. */
  listMatches(text, railway, positions) {
    if (!text) return [];
    const [, prefix, digits] = /^(train|restriction|#|)[\s#]*(\d+)$/i.exec(text) ?? [];
    const [kind, number] = [prefix?.toLowerCase(), Number(digits)];
    const { matches, matchCount } = this.#findItems([this.layoutItems, this.trainItems], text);
    let items = matches.map(({ item }) => item);
    if (kind !== "restriction" && number < railway?.train_count) {
      // The number of a train that is not on the map follows the trains with that number in their names.
      const namedMatches = kind === "train" || positions[number] ? [] : this.#findItems([this.trainItems], digits).matches;
      items = [...new Set([...namedMatches.filter(({ rank }) => rank <= 0).map(({ item }) => item), { kind: "trains", index: number }, ...items])];
    }
    if (kind === "restriction" || kind === "#") {
      const restrictions = [...(railway?.restrictions ?? []), ...(railway?.last_known_restrictions ?? [])];
      items.unshift(...restrictions.filter(({ id }) => getLocalRestrictionId(id) === number).map(({ id }) => ({ kind: "restrictions", index: id })));
    }
    const rows = items.map((item) => this.#describeItem(item));
    if (matchCount > MAX_MATCH_COUNT) rows.push([`and ${formatCount(matchCount - MAX_MATCH_COUNT)} more`]);
    if (!rows.length) rows.push(["No train, station or block matches."]);
    return rows.map((children) => createElement("p", "muted", ...children));
  }

  /** Returns the best `{ item, rank }` of `itemLists`, and the count of all that match. */
  #findItems(itemLists, text) {
    const exactName = text.normalize();
    // The page writes these words before such names.
    const queries = [...new Set([text, text.replace(/^(switch|border)\s+/i, "")].flatMap(listSpellings))].filter(Boolean);
    const rankItem = ({ spellings }) => Math.min(...spellings.flatMap((name) => queries.map((query) => rankMatch(name, query))));
    const compareMatches = (left, right) => left.rank - right.rank || left.item.name.length - right.item.name.length;
    const matches = [];
    let matchCount = 0;
    for (const items of itemLists) {
      for (const item of items) {
        if (!item.spellings.some((name) => queries.some((query) => name.includes(query)))) continue;
        matchCount++;
        // Ranking is slow, so it is skipped if even the best rank would not be listed.
        const [match, worst] = [{ item, rank: rankExactMatch(item.name, exactName) }, matches[MAX_MATCH_COUNT - 1]];
        if (worst && compareMatches(match, worst) >= 0) continue;
        if (match.rank === 0) match.rank = rankItem(item);
        matches.splice(matches.findLastIndex((other) => compareMatches(other, match) <= 0) + 1, 0, match);
        matches.splice(MAX_MATCH_COUNT);
      }
    }
    return { matches, matchCount };
  }

  /** The first link of a row selects its item. */
  #describeItem({ name, kind, index }) {
    if (kind === "areas") return [this.describer.linkArea(index), " area"];
    if (kind === "stations") return [this.describer.linkStation(index), " station"];
    if (kind === "trains") return [this.describer.linkTrain(index), ...quoteText(name)];
    if (kind === "restrictions") return [this.describer.linkRestriction(index, `#${this.describer.formatRestriction(index)}`), " restriction"];
    if (kind === "blocks") return this.describer.describeBlock(index);
    return [createLink("blocks", index, name), kind === "switch" ? " switch in " : " border at ", ...this.describer.describeBlock(index)];
  }
}
