# A browser test failed once beside other test runs

- **Found by** a model that repeated the control room's tests on 2 busy cores.
- **Symptom.** The page had no data, because 5 replicas refused the observer's connections.
- **Cause,** inferred, since their logs were not kept. `LocalCluster` found free ports, and bound them only after `vumara init`. Other test runs on the
  machine chose from the same range, and a replica exits if its port is taken.
- **Fix.** Port ranges are aligned, and a cluster holds a listener before its range as a machine-wide lock.
- **Test.** None, as it is test code.
