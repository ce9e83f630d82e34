# A truncated CSV file is ingested (open)

**Found by.** a review of the documented limits

**Symptom.** A file that is cut within its last number is read with a wrong last value, and without its later rows.

**Cause.** A last line needs no line break, and a prefix of a number is a number.

**Fix.** None is possible for a cut at a line end, within the last number, or at a row boundary of `.fvecs`: the remaining bytes
are exactly those of a complete, shorter file, and neither format has a length or an end marker. A rule that refused a last
number with a shorter fraction than those above refused complete files, and was removed
([0775](0775-short-last-number-was-refused.md)).

**Test.** `tests/interfaces/test_ambiguous_files.py`: `test_csv_that_is_cut_in_its_last_number_is_refused`,
`test_csv_that_is_cut_at_a_line_end_is_refused` and one case of `test_truncated_fvecs_file_is_refused`, expected failures.

**Cost.** A transfer that can be incomplete needs `.csv.gz`, `.npy`, Parquet or Arrow.
