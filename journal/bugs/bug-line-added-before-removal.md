# A line that was added under new names before its removal lost its restrictions

**Found by** a model's code review. One change added a copy of a line, and the next removed the original. Its stop order stayed on the retired
blocks. Between the changes, the copy also lacked the original's holders.

**Cause.** Restrictions pass only between the blocks of one change, and the first change retired nothing.

**Fix.** Passing restrictions later would not help the holders, so the first change is refused with `DuplicateTrack`: its new line touches no other
block, and has two boundary positions of blocks that stay. A copy cannot join the original, since a boundary has at most 2 blocks. Lines that
join other blocks are not checked, because a schematic layout may draw a passing loop on its main line. A copy at other positions cannot be
told from new track.

**Test.** `a_line_cannot_be_added_under_new_names_before_it_is_removed` in `crates/change/src/restrictions/tests.rs`. It shows the loss under the released rules.

**Cost.** A separate new line needs positions of its own.
