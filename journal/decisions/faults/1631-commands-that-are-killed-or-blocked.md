# Commands that are killed, blocked or started too early

**A killed `cost-curve` left a job**, which kept its source's coreset stored. Only the client deleted it. Solving in the client
would download the coreset, and solving inside a request would bypass the queue's memory limits. Deleting the job as it ends would
lose the cost before the client reads it. A recluster job now takes `delete_after_seconds`, which is stored, so a later leader
honors it. The clients pass 60 and still delete their jobs at once. The leader keeps only the earliest expiry time, and reads the
store at its start and when that time comes. A client that is suspended or cut off for over a minute gets `not_found`.

**SIGTERM did not end a command in a blocked read.** Handlers without `SA_RESTART` would not help: the standard library repeats
interrupted reads, and a hard NFS mount ignores handled signals. The daemon already had a 3 s timer, which now belongs to the signal
watcher and serves every command. `run` and `cluster up` get 30 s, since their nodes may take 3 s and their files must be removed.

**`cluster up &`, then `cluster status`,** failed if `status` ran before `up` had locked the directory. Until then `up` has left no
trace, so `status` and `link` wait 10 s for the lock. The price is that their error for a stopped cluster takes as long.

**A repeated `fetch` made private files readable**, since it renames files from a staging directory. Copying only the mode would
still give a group's rights to another group, and an access control list's mask to the owning group. One function now copies the
mode, group, list and, if permitted, owner, for `fetch` and for every single output file.

**A rerun under another algorithm version** returned another coreset. It is refused at submission; the job itself stays readable.
