# A black-box oracle for the catalog

The history checker ran one command at a time per site, and knew manifests, acceptances and restore confirmations. The
replicated log makes its promises about concurrent commands, lost replies and restores, so that checker could not test them.
The design's model has an oracle, but it reads the committed log, which a client cannot see.

| Option | Verdict |
|---|---|
| Decode a replica's log | Trusts the format and the planner that are under test |
| A general linearizability search | A command without a reply stays open forever, so a violation costs a search over all subsets of them |
| Rebuild each site's versions from replies, listings and `site-versions` | Chosen. Only the versions without a reply, 2 to 4 in a run of 90 s, need a search |

Several commands can explain such a version, so the checker keeps up to 64 timelines and reports the one with the fewest
violations. A dataset lives for 40 commands, which keeps that search small and most new commands acceptable.

A client cannot see when a command took its base version. The rule that it undoes no later command therefore applies only
where its rows were seen on the disk before the later one started. It never applies to a drop without `--if-version`.

Wrong guesses:

- A reply has the version that its command committed. After a change of leader it had a later one.
- A job's version list can constrain the timeline. One wrong list then hid every other rule for that dataset, so it is a rule of its own.
- A rerun lists the files of its original. It lists those of the copy that it read, which the manual now says.

The first runs found that a job which resumed from its pin listed the last version that added one of its partitions, and
not the pinned one.
