# Links led out of `input_roots` and `output_roots`

**Found by** an independent test of nightly use.

**Cause.** A site checked the data files' paths and opened them later. It did not check `_metadata`.

**Fix.** The process of an operation is confined: `InputFile` and `OutputFile` resolve each path against the roots, and then open its ancestors one by one without following links. That needs no recent kernel, unlike `openat2` or Landlock. Registered files are exempt, since their rows are verified.

**Test.** `test_linked_summaries.py`, `FileConfinementTest`.

**Cost.** Two system calls per path component and file. A `_metadata` above the roots no longer detects stale parts. Listings still follow links.
