# `export-labels` overwrote a registered file

**Found by.** an independent test of the clients

**Symptom.** With a registered input file as `--output`, the command succeeded, and the next job failed with `data_loss`.

**Cause.** Unlike `predict`, `solve` and `run`, it did not compare its output with its inputs.

**Fix.** An existing output is compared with the registered files of all the node's datasets and replicas, and of
the other sites on its host ([0779](0779-export-overwrote-another-sites-file.md)).

**Test.** `tests/interfaces/test_label_export.py`: `test_export_never_overwrites_a_registered_file`.

**Cost.** An export to an existing path reads the node's manifests.
