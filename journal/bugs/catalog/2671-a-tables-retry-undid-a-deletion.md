# A table call's retry undid a deletion or a replacement

**Found by** an independent test of the fix. A call failed at one site. After `dataset delete` or an empty `--replace`, its retry ingested the whole table there again.

**Cause.** The rule read only each name's `touch_index`, which commands on all names do not set.

**Fix.** A deletion, retirement or other replacement after the call's first commit refuses the partitions that the retry would add.

**Test.** `test_a_retry_undoes_no_later_removal_at_a_site_where_it_failed`.

**Cost.** Repeating the call deliberately needs a new `key`. No format changes.
