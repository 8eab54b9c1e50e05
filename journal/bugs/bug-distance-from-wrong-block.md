# A Rust train beyond its authority got a distance

- **Found by** a model tester.
- **Symptom.** A train whose front was 10 m inside a block that it did not hold got 390 m, through another train's block.
- **Cause.** The client asked `is_occupying` only about held blocks, so it took the rear's block for the front's. A layout that lacked the front's block had the same effect.
- **Fix.** `Client` takes the occupied segments, and permits nothing unless all are held. The clients that take a predicate also ask it about the whole path and the adjoining segments.
- **Test.** `python/tests/test_permission_model.py`, and the overrun in `crates/client/tests/blocking.rs`.
- **Cost.** A call of `Client::get_permitted_blocks` changes, and `TrainClient` keeps a copy of its layout. With the predicate, `TrainClient::get_permitted_blocks` cannot see an overrun into a block
  that is in neither the path nor the layout of `connect`. The distance takes the current layout, and does.
