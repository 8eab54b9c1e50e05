# A truncated PBF file imported without its last ways

**Found by** a model tester. A file that was cut just after a blob imported with exit status 0.

**Cause.** The library takes 1 to 3 bytes of a length prefix for the end of the file.

**Fix.** The last blob must end where the file does. A cut exactly between two blobs leaves a valid PBF file, since the format has neither an
end marker nor a count, so no reader can detect it. The manual says so.

**Test.** `a_file_that_ends_within_a_blob_is_refused` in `crates/layout-import/tests/pbf.rs` cuts the last blob at every byte.

**Cost.** One more pass over the blobs' headers.
