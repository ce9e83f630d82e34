# A retry has the position of its first attempt

**Problem.** A retry was recognized by a record at the site or in the dataset that it would change. Each place without such a record needed its own rule, and each test found another.

**Decision.** A command has an identity that does not depend on its effects, and the log gives the index of its first attempt. A retry changes nothing that a later entry has covered.

| Command | Identity | Checked by |
|---|---|---|
| Deletion, retirement, return, settings | The site, and the key or else the kind | `has_later_change`, which also orders concurrent requests |
| Operation | Its parameters without the timeout; with a key, also without the sites | `check_keeps_later_commands` |
| Table call | Its selection's digest | The same |
| Local ingest or drop | Its key or fingerprint. It has one site, which always has the record | `describe_supersession` |

The searches of newer and of deleted datasets, and the table calls' own rule, are gone.

| Rejected | Why |
|---|---|
| Give the retry of an operation its first `base_index` | A site's return, or the ingest of an append's parent, would refuse a retry that undoes nothing |
| Count an ingest without a key by its parameters | The same paths have other rows each night |
| Share keys between local commands at different sites | Released programs use one key for different commands there |

**Cost.** The state keeps about 100 bytes per distinct operation for good. Three optional fields are new, and earlier entries need no conversion.

**Test.** `RetryPropertyTest` repeats confirmed commands of every kind at random later points, in 1,000 histories.
