# A defect of the compiler

## The problem

A count of waiting inputs grew without limit in release builds, and was right in test builds. The code was safe Rust:

```rust
let was_member = *word & bit != 0;
self.length -= usize::from(was_member);
was_member
```

When a caller inlines this and branches on the result, Rust 1.95's `SimplifyComparisonIntegral` pass deletes the comparison, although the
subtraction still reads it. A program of 14 lines reproduces it, and disabling that pass cures it. It is known as rust-lang/rust#158206.

It matters beyond that counter. All four implementations share the compiler, and tests are built incrementally, without that inlining.

## Options

| Option | Outcome |
|---|---|
| Rewrite the one function | Done, but it says nothing about other code. |
| Disable the pass | It needs an unstable flag and `RUSTC_BOOTSTRAP`, which also changes how dependencies build. A user's `RUSTFLAGS` would silently undo it. |
| Run the tests in release mode | It finds only what a test asserts. This counter had no effect on any answer. |
| **Scan the intermediate code of a release build** for a Boolean that is read and never assigned | Chosen, in CI and before a release. It costs one more build, and 17 s. |

The scan of all 248 crates of the build before the rewrite found one place, a counter of the pool whose value nothing used. It finds only this
form of the defect.
