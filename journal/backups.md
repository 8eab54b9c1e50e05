# Backups

The manual said to copy a replica's directory without `data/`, and listed three conditions under which that copy was unusable. A copy with `data/` lets
a replica vote twice. One with a replaced key, or from before a recovery, fails only at the start, when the old machine is already gone.

| Option | Why not |
|---|---|
| An archive of the directory, with exclusions | A new kind of secret file would be included by default. An audit log grows by about 25 GB a day, and would be copied whole each time. |
| A mirror that is updated in place | An interruption leaves a mixture. An observer that has lost its disk would empty its own backup. |
| Restore the data too, and mark it as old | The replica fetches the same state from its peers, and a mark can be lost. |

So `backup` copies only the files that it knows, each under its digest, and replaces one index atomically. `restore` asks the running cluster what has changed.
It believes signed links, manifests and certificates from any one replica, and an unchanged epoch from 3. None of the rejected options was built.
