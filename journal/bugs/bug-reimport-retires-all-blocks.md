# Adding one track to an imported source retired every block

**Found by** a model tester. The change was refused unless the whole network was closed and free.

**Cause.** The importer centres its projection on the median track, so a new track can move every boundary. A block whose positions differ is retired.

**Fix.** `change prepare` converts the new import to the cluster's projection (`layout/src/alignment.rs`). Another origin shifts both axes and scales
one. That transform is fitted only to tracks that have as many blocks as before, because a renumbered straight track also looks like a shift. It needs
a majority of their boundaries, and is rejected if one of them has stayed. Tracks with a geometry import as before, so this also serves released layouts.

| Considered | Why it was not taken |
|---|---|
| A fixed projection, or an origin in whole degrees | Every existing cluster would have all blocks retired by its next import. |
| A layout that records its origin | It needs a new layout version, and existing layouts still need the fit. |

The fit proved ambiguous, so [new layouts record their origin](bug-reimport-keeps-moved-blocks.md).

**Tests.** `crates/layout-import/tests/reimport.rs` and `tests/cases/reimport_retires_unchanged_blocks.py`.

**Cost.** An imported boundary that moves by at most 0.4 m on each axis counts as unmoved. So does a network that moves as a whole.
