# `init` refused the file of the manual's example

- **Found by:** A model tester.
- **Symptom:** `vumara init --layout cologne.osm.pbf --area-count 3` failed with "not valid UTF-8", although `layout partition` and `dev` accept the file.
- **Cause:** Only `init` did not use the importer.
- **Fix:** It does, and prints the importer's warnings.
- **Test:** `init_accepts_the_source_of_an_import`.
- **Cost:** None.
