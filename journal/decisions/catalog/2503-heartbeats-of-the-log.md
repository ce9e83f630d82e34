# The leader calls idle members every 20 s

A call takes 199 bytes (2,985 bytes in 100 s for three members on the link emulator). Five remote members take 4.3 MB a day, about half an ordinary night. At 10 s they would take a whole one, and at 60 s a replaced leader would serve for a minute.
`limits.log_heartbeat_seconds` sets it. Any other call restarts the interval, so a cluster that Prometheus scrapes more often sends none.

| Option for the jobs' exact byte counts | Result |
|---|---|
| No heartbeats while a job runs | A job can wait for hours |
| Charge them to the running jobs | A waiting job would exceed its budget |
| Subtract their counter from the emulator's count | The two cannot be read at one moment |
| **Count them as the log's, and set an hour where two counts must be equal** | `coreset run` does so for its temporary cluster, as does one test. The history checker already allows for the log's counter |
