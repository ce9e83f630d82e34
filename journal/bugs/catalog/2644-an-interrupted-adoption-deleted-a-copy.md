# An interrupted adoption deleted a copy

**Found by** an independent test of the operator's tools. After the loss of the log, `site-accept --adopt all` was killed at a second holder while it renamed an append. Its repetition deleted that holder's rows.

**Cause.** When an append needs another name, the catalog aborts its object. An ingest can read its input again, but an adoption cannot.

**Fix.** The catalog does not abort the object of a command with `is_adoption`.

**Test.** `CatalogLeaderTest.KeepsAnAdoptedObjectThatNeedsAnotherName`.

**Cost.** `Command.is_adoption` is new in the protocol.
