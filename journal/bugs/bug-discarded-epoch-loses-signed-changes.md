# A recovery lost signed changes of a discarded epoch

- **Found by:** A model tester, after [the first fix](bug-discarded-epoch-counts-as-no-loss.md).
- **Symptom:** A key that the discarded epoch had replaced voted again, and the printed wait was 20 s instead of 100 s.
- **Cause:** Its links were read only from the files of changes, which can be damaged or missing. They were verified only with the old epoch's
  last keys, which the discarded epoch never had if the first recovery had lost a key replacement.
- **Fix:** Links are also read from the snapshots and batches of data directories and audit segments. Those that the old epoch signed extend its
  chain. The others may be signed by any configuration since the old genesis. A key that both epochs installed is installed once.
- **Test:** `the_links_of_a_discarded_epoch_need_no_file_of_changes`, `a_discarded_epoch_may_have_lost_or_repeated_a_key_replacement`,
  `a_discarded_epoch_proves_the_key_replacements_that_it_inherited` and `the_tail_has_the_links_of_a_later_epoch_without_its_file_of_changes`.
- **Cost:** Three stolen keys of one such configuration can forge a link of a later epoch in an input, even after they were replaced.
  `recover` then refuses without `--accept-data-loss`, and with it prints the discarded epoch and the key.
