# An import panicked under a memory limit

**Found by** a model tester. With an address-space limit of 2 GiB on a machine with many cores, `vumara layout import` of 3 nodes exited with 101.

**Cause.** The PBF reader used rayon's global pool, which starts a thread per core, and panics if one cannot start.

**Fix.** The reader builds its own pool of at most 8 threads, and reports a failure as an error.

**Test.** `an_import_fits_an_address_space_limit_on_a_machine_with_many_cores` in `crates/cli/tests/layout.rs`.

**Cost.** A large PBF file is decoded on 8 cores instead of all. That was not timed.
