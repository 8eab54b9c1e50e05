# After a refusal, a stop waited for the next request

- **Found by** a model tester.
- **Symptom.** A train kept its permission for up to 2 s after a stop, if its last request had been refused.
- **Cause.** A refused request was never repeated, because its repetition could release blocks on which the train relied again.
- **Fix.** A refusal no longer restores omitted blocks, so a train that keeps a permission repeats the request unchanged.
- **Test.** `refused_request_is_repeated_unchanged_while_the_train_is_permitted`, in both clients.
- **Cost.** A request that named an unknown segment can be accepted as a repetition, if a change adds that segment within the request's lifetime.
