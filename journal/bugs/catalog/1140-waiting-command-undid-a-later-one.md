# A command that waited for the lock undid a later purge

**Found by** an independent check of recorded histories. A holder's copy of a day waited behind a long ingest while another holder purged
that day. Both exited with 0, and jobs read the day again.

**Cause.** A command took its order only once it had the writer lock.

**Fix.** It cannot take the order sooner: a manifest's orders ascend, and the holder follows the purge in a version of its own. So a command that
must wait reads the catalog first. It fails with `conflict` if it would add what another holder has since removed, or remove what one has since stored.

**Test.** `test_waiting_commands.py`.

**Cost.** One more request in a command that waits. The catalog's answer to a holder lists the last drop of each name.
