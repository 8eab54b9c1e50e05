# A restarted replica's answers never counted for an added device

- **Found by:** A model tester.
- **Symptom:** After a recovery and a restart, a train that a change had added got no answer from 5 correct replicas, and showed them as connected.
- **Cause:** The replica derived a connection's seal key once, at the first Nonce. Until it has restored the inherited links, it takes such a device for one of the new epoch, which has another secret.
- **Fix:** It derives the seal keys again with each new link, and repeats a key proof that has changed.
- **Test:** `seal_of_an_added_device_follows_the_inherited_links`.
- **Cost:** One key derivation per connection and change.
