# With 2 lagging replicas and 2 down, no result was relayed

- **Found by:** A model tester.
- **Symptom:** A train that needed a lagging replica waited up to 3.7 s.
- **Cause:** A replica asked for results only if 4 peers were ahead, although 3 suffice.
- **Fix:** It asks once 3 are. It still counts its listings as complete only by 4, so that an overload holds back new ones.
- **Test:** `two_lagging_replicas_in_a_quorum_of_five_relay_results` in `schedules/slow_replicas.rs`.
- **Cost:** Up to 4 replicas may ask for results at once, instead of 3.
