# `export-labels` overwrote another site's registered file

**Found by.** an independent test of the client fixes

**Symptom.** The output replaced a file that another site on the same host had registered.

**Cause.** [0769](0769-export-overwrote-a-registered-file.md) searched only the exporting node's directory.

**Fix.** It searches the directory of every site in the configuration that is readable on this host.

**Test.** `tests/interfaces/test_label_export.py`: `test_export_never_overwrites_a_registered_file[other_site]`.

**Cost.** An export to an existing path reads those sites' manifests.
