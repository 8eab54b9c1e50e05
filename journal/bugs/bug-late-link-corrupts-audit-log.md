# A link that was published late let a replaced key make the audit log unverifiable

**Found by** a model's code review. Nobody ran it on processes.

**Cause.** The observer learns of a key replacement when its link is published, and until then stores proofs with the old key. A reader accepted those for
only 2,048 batches after the link's certificate, and a dispatcher can hold that certificate for longer.

**Fix.** A reader now tracks which links the log itself has published. Until it has the one in force, a finalization may have the previous key: 4 of its 5
signatures are still of current keys. That argument fails for a checkpoint's 3 signatures. But its snapshot shows the unpublished link, so the observer
starts a segment only with signatures that hold both before and after it.

**Tests.** `a_stored_finalization_with_a_replaced_key_counts_until_a_late_publication` and `starts_no_segment_with_the_old_key_of_an_unpublished_link`.

**Cost.** A reader verifies each link once more per segment. An observer can download one snapshot twice.
