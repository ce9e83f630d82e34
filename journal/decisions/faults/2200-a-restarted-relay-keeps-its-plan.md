# A restarted relay keeps its plan

A relay's slices survived a restart, but two other things did not.

| Lost | Cost of a restart | Now |
|---|---|---|
| The log entries that jobs inherit: seeds, rates, header and centers | They crossed the thin link again | Each is a file of the slice store, named by its digest |
| A new plan's anchors | The relay listed its sample again, fetched a pilot and fitted them, only to find its slices' keys | One file with a checksum, whose key covers the job and all inputs |

In the simulation (four regions, k = 20, d = 256), a warm job after a restart of every relay sent 102 KB between regions instead of 58 KB; it now sends
under 3 KB more. One crash after the sample cost 2.0 MB on the sites' links, and now costs under 20 KB. The gain in time was not measured.

The files follow the slices' rules: each belongs to the job that used it last, so purges and deletions erase it. A job reads an entry before it has
its setup, and hence its pin, so that read leaves the owner unchanged; the first request then takes the file over.

A relay with a new session used to declare that it lacked all cached entries. It no longer does, so one that has lost its directory takes one more round trip.

**Not solved:**

- The anchors are stored once the sample is complete. A crash during the sample still repeats the pilot.
- A restarted coordinator first recovers the log, in over a second, and then repeats the computation of a warm job, whose solution has no checkpoint. At
  a twentieth of `nightly` on a loaded host, kills in the second half of a 4.0 s night made it 6.1 to 8.3 s. Those jobs were charged 7 MB between
  regions, and carried 0.5 MB.
