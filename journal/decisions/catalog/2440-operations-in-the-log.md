# Operations are ordered by the catalog's log

An operation's start, cancellation and end were only in the job store. The log could neither refuse a command of an ended operation nor say what it had committed, and a restore brought ended ones back.

| Option | Verdict |
|---|---|
| Repeat the cancellation until each site confirms | A paused site still commits first, and a restore forgets the cancellation |
| The whole record in the log | A table's file list takes up to 8 MiB per site and night, and an error message may quote input. The log is never erased, and crosses regions |
| Decisions in the log, details in the job store | Chosen |

The log has each operation's ID, kind, dataset, key, the digest of its parameters, its sites, and each site's state and error code. The job store has the parameters and the messages, and no state.
A running operation whose parameters a restore has lost fails with `unavailable`, like a lost job, and passes its key on.

- A command names its operation. The planner takes the base from the operation's entry, and refuses the command once the site has a result.
- Attempts have random command IDs. The first that commits is the operation's command at that site, and gives the totals. Later ones only bind copies.
- Tasks start and stop by the committed state, so an entry whose caller got an error still takes effect.
- A site is done when it reports, not when it commits: only its report shows that a disk has the rows. A cancellation counts a commit as done, unless the catalog knows that no disk has its rows.
- The first leader imports the records of job store version 7 as one entry. Running ones keep their base and their commits. It never imports again, so an older backup revives nothing.

**Costs.** Starting, cancelling and ending an operation need the log's quorum; before, only its commands did. Without one, a waiting client exits with 5 after the site timeout.
The log grows by one entry per start, one per round of results, one per site of a drop, and one per site of an export. The job store's version is 9.
