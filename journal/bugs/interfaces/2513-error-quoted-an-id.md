# The error of a fleet ingest carried an ID out of its site

**Found by** an independent review of the operations. One ID was not UTF-8. `ingest --all-sites` stored the reader's message, with that ID, in the job store, and the read-only token could list it.

**Cause.** The readers' messages were written for a user at the site, and twelve of them quote a field or a line. Operations, and jobs that read registered files, send those messages to the coordinator.

**Fix.** Every message quotes a file's contents through `quote_input`. The daemons and the operations' worker withhold that text, and still name the file, row and column.
Removing all quoted text at the boundary was the other option. It would have hidden the names of columns and datasets, which leave a site anyway and are what the operator needs.

A first line that is read as a header counts as names, also if `--header` was a mistake.

**Test.** `test_errors_of_an_operation_quote_no_value`.

**Cost.** To see the value, run the ingest at the site.
