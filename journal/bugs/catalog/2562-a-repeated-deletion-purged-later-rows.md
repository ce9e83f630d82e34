# A repeated `dataset delete` purged later rows

**Found by** an independent test of the core, and one of the operator's tools. The client's own retry after a lost reply purged 500 rows that had been confirmed meanwhile. So did the repetition that the command's output advised.

**Cause.** The request had no ID, base or key, so each arrival was a new command. `site-retire`, its `--undo` and `dataset set` had the same form.

**Fix.** All four are planned by `plan_dataset_command`, and recorded in the log even without effect. A known `command_id` changes nothing, and gets its first reply. A command is refused with 8 if another one has changed its subject after its `base_index`, if its `--key` was used, or if it has no key, has succeeded before and would erase something. A retirement from several datasets is one entry. The output names the remaining jobs instead of advising a repetition.

A keyless `--undo` or `dataset set` that a user types again still runs. Neither erases rows, and a key for every return to an earlier setting would be in the way.

**Test.** `tests/catalog/test_dataset_command_retries.py`.

**Cost.** One more request per command, for the base. A second deletion of a name, or a second retirement of a site that has rows again, needs `--key`. `CatalogEntry.dataset_commands` is new.
