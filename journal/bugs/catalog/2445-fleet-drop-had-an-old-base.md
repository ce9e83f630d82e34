# An earlier ingest undid a fleet drop after a restart

**Found by** an independent review. After a coordinator's restart, a paused local ingest committed after a later fleet drop of its day.

**Cause.** An operation's base was the index of the last applied entry, which omits the log's own entries. A local command's base includes them, so the earlier ingest looked later.

**Fix.** The base is the index of the operation's own entry, which follows every earlier command's base.

**Test.** `CatalogModelTest` checks that no command undoes an operation that started later.
