# Which program a machine runs

Testers found 8 ways to leave a replica or an observer down by following the manual. The installed binary, the pin, the upgrade record, an environment variable with a static flag,
and the peers' certificates each chose the program somewhere, and the pin and the record lie in directories with different lifetimes.

## The design

`service/src/upgrade/selection.rs` alone chooses: the pin if it applies, else the recorded upgrade's program, else the installed one. Every process evaluates that, so the flag is gone.
When the choice is missing, cannot read the data, or has a pin from before the recorded upgrade, the machine asks all replicas, and believes what 3 state. Observers ask every second.

No certificate names the program of a recovery or of a pin. So each replica also signs which program it runs, and after which upgrade.

## Options

| Option | Verdict |
|---|---|
| Ask the replicas at every start, and follow at once | Rejected. If 3 replicas have converted and all 7 restart, the other 4 would discard their vote histories. The old program must get its turn, and discarding needs 5 upgraded replicas. |
| Record the installed program at the first start | Rejected. Directories of 0.4.0 have no such record, and replacing the installed binary would stop working. |
| Name the recovering program in the manifest | Rejected. Every device parses that, and it would not cover pins. |
| A new frame or field for the running program | The report is frozen, and 0.4.0 refuses trailing bytes. The statement travels as a trial statement whose release is not well formed, so that no change can name it. |
| The same with the real digest, and a flag in the configuration number | `prepare` of 0.4.0 would take it for a trial of that program. |
| A pin covers each upgrade that was certified before it was written | It would make the choice depend on wall clocks and on file times, which a backup loses. |
| A pin covers each program that was staged before it | A replica that has missed a failing release has the same files as one that is pinned just before a sound upgrade. Only its peers know the difference. |
| Keep a pin if the peer that serves the certificate runs that program | One liar could then keep all 7 recovered replicas in the old release. It needs 3, and the installed program asks at the restart that follows the failure. |
| A separate selection file for observers | An observer of 0.4.0 updates only the record, and its successor would have executed it again. |

## Results

The 15 scripts of the testers hold; 10 had failed. The first 12 drawn sequences of 12 steps had one failure, which the [bug's entry](bugs/bug-wrong-program-after-missed-steps.md) describes. After its fix, 16 of 16 passed.
