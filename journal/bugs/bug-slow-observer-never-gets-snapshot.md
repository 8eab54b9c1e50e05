# An observer's slow download of a snapshot never finished

**Found by** a model's code review.

**Cause.** A replica kept a superseded snapshot only for its peers. An observer whose download outlasted the next stable checkpoint started over, so it began
no new segment, and did not resume after a gap.

**Fix.** A replica keeps one snapshot for observers while they request its chunks. A later download does not displace it, so slow observers finish in turn.

**Test.** `a_slow_download_outlasts_later_checkpoints_and_downloads`.

**Cost.** One more snapshot in memory. An observer that never ends its download occupies the slot.
