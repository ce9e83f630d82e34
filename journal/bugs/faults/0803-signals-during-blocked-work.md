# Signals did not stop a blocked process

**Found by** a review of the code, and shown by an independent test of the core: SIGTERM took 6.5 s at a coordinator that was starting
against a paused PostgreSQL server. A node or command that blocked in a file read never stopped.

**Cause.** The 3 s shutdown timer started only in the main loop. The handler of SIGINT stayed installed after the first signal.

**Fix.** The signal itself starts the timer; that case now takes 3.0 s. A second after the first signal, SIGINT has its default action again.
The delay keeps the cleanup when a terminal and a parent process both deliver one interruption.

An independent test of that fix found that the timer blocked too if the log's pipe was full. It no longer logs.

**Tests.** `test_sigterm_stops_a_node_whose_log_pipe_is_full`, `test_sigterm_stops_a_node_that_blocks_while_it_starts` and
`test_second_sigint_ends_a_command_that_cannot_react_to_the_first`.

**Still open.** SIGTERM does not end a `coreset` command while it blocks in a file read. A timer like the node's would also cut short the removal
of a large temporary copy of users' rows. `test_sigterm_ends_a_command_that_blocks_in_a_read` is expected to fail.
