# A job store under a missing volume needs consent

An empty job store can be an operator's replacement for a lost one, or the result of a missing mount.

| Option | Result |
|---|---|
| Refuse every empty store if the log has jobs | Built first, in commit `a50bfe47`. It also covers a wrong path or URL. But the manual promises that an empty store recovers when a coordinator starts, and the takeover after a lost region would wait for an operator |
| Refuse an empty store at the last store's path | That is also where a lost file is replaced |
| Refuse every store that lacks a pinned job | Nearly every restore from a backup would need a command |
| **Refuse an empty or older store at the same path, if its mount point is now a parent of the recorded one** | A new volume at that mount point, or an emptied one, still takes over |

The consent is `--discard-successor`, which already gives up the jobs of the store that last led.

**Limit.** A wrong path or URL still takes over, and so does a volume that is missing at the first start after the upgrade. The original store keeps its jobs, and the alert of 2962 fires. Returning to it loses the jobs in between.
