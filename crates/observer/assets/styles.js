// The map's colours and line widths.

// The bits of a block and the states of a train, as in `src/dashboard/`.
const [OCCUPIED, UNKNOWN, HELD, CLOSED, STOPPED, SPEED_LIMITED, ALARM, DEAD] = [1, 2, 4, 8, 16, 32, 64, 128];
/** The bit of a link that a train may use. `PERMITTED` is its value among the bits of the link's block. */
export const LINK_PERMITTED = 16;
export const PERMITTED = 256;
export const RESTRICTED = CLOSED | STOPPED | SPEED_LIMITED;
export const BACKGROUND = "#0c1016";
export const TEXT_COLOR = "#a9b6c6";
export const STATION_COLOR = "#7fd8d0";
export const SELECTION_COLOR = "#8ec5ff";
export const DEAD_COLOR = "#c1121f";
/** The RGBA backgrounds of a network's areas. */
export const AREA_TINTS = [[20, 34, 58], [18, 44, 36], [42, 30, 58], [44, 42, 24], [16, 44, 52], [38, 40, 46]].map((tint) => [...tint, 255]);
export const DEAD_TINT = [58, 16, 22, 255];
export const FONT = '11px system-ui, "Liberation Sans", sans-serif';

/** A restriction is a band under the track. `size` applies to the overview, where they nest. */
export const BAND_STYLES = [
  { label: "Speed limit", color: "#857c26", width: 11, size: 9, mask: SPEED_LIMITED, value: SPEED_LIMITED },
  { label: "Closed", color: "#1f62d6", width: 11, size: 7, mask: CLOSED, value: CLOSED },
  { label: "Stop order", color: "#9c1438", width: 11, size: 5, mask: STOPPED, value: STOPPED },
];

export const ALARM_STYLE = { label: "Sensor alarm", color: "#e070ff", width: 5, size: 3, mask: ALARM, value: ALARM, dash: [5, 3] };

export const DEAD_STYLE = { label: "No data", color: "#7d5a5e", width: 2, size: 1, mask: DEAD, value: DEAD, dash: [2, 4] };
export const BORDER_STYLE = { label: "Border", color: "#5ff0ff" };

/** In drawing order. */
export const TRACK_STYLES = [
  { label: "Clear", color: "#66768c", width: 2, size: 1, mask: OCCUPIED | UNKNOWN | HELD | DEAD, value: 0 },
  DEAD_STYLE,
  { label: "Held only", color: "#c2cbd8", width: 3, size: 1, mask: OCCUPIED | UNKNOWN | HELD | PERMITTED, value: HELD },
  { label: "Authority", color: "#35c46f", width: 3, size: 1, mask: OCCUPIED | UNKNOWN | HELD | PERMITTED, value: HELD | PERMITTED },
  { label: "Occupied", color: "#ff5252", width: 4, size: 1, mask: OCCUPIED | ALARM, value: OCCUPIED },
  { label: "Fenced", color: "#b59a6a", width: 2, size: 1, mask: UNKNOWN | ALARM, value: UNKNOWN, dash: [6, 3] },
  ALARM_STYLE,
];

/** A link that needs another position of a switch is thin and faint. It keeps its colour, so it hides no occupancy. */
export const UNSET_STYLE = { label: "Not set", color: "#66768c", width: 1, alpha: 0.45, flag: 1 };
/** A ring on a block's set link, in drawing order. The overview has only those with a `size`. */
export const SWITCH_STYLES = [
  { label: "Moving", color: "#ffb000", width: 2, flag: 2, radius: 6, dash: [3, 3] },
  { label: "Clamped", color: "#4db8ff", width: 2, flag: 4, radius: 6, size: 4 },
  { label: "Failed", color: "#ff3df2", width: 3, flag: 8, radius: 6, size: 5 },
];

/** By train state, which is also the drawing order. `size` applies to the overview. */
export const TRAIN_STYLES = [
  null,
  { label: "Running", color: "#f2f6fa", size: 1 },
  { label: "Waiting", color: "#ffc233", size: 2 },
  { label: "Stopped", color: "#ff7a45", size: 3 },
  { label: "No contact", color: "#e070ff", size: 4 },
  { label: "Unknown", color: "#b98f94", size: 4 },
];
