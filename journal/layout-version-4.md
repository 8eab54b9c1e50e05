# Layout version 4

## Problem

Blocks were drawn as straight lines, and the importers discarded switches and line speeds. Networks of several areas need borders. One new version
holds all four, and a layout without any keeps its bytes and digest.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A link's data in JSON | An object in place of the pair of boundaries, which was built first; or a parallel list | The list, `link_details`. With objects, every program that reads `links` as pairs fails on a new import. The cost is that an edit must keep both lists in one order. |
| A switch's identity | A dense number over the layout; or its block and its index there | Block and index. Dense numbers would shift when an existing block gains its switches. |
| Links that positions do not distinguish | Accept; or refuse | Refuse, in a block with switches. Otherwise proven positions would not determine a train's leg. A block without switches stays valid, as in earlier versions. |
| Storage | One map of blocks; or an array and maps | Line speeds are in an array by segment, for lookups on every reply. The rest is sparse. |
| Simplification | A geometry crate; or Douglas-Peucker in the importer | The latter, in 30 lines, at 0.4 m. With rounding to decimetres the error is under 0.5 m, a ninth of the distance between tracks. No other tolerance was tried. |

Cologne's 7,738 blocks get 17,141 curve points, and line speeds on 4,654 links. Its binary form grows from 387 kB to about 860 kB.
