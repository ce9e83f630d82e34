# `init` from the fitted table's own rows failed

**Found by** an independent comparison with 6a70870, with a Polars Series of vectors and with a pandas frame with nested column names.

**Cause.** The check of the initial centers' columns assumed a frame, and formatted nested names differently from Arrow.

**Fix.** A Series has names only if it has fields, and nested names are formatted as Arrow does.

**Test.** `test_init_can_be_the_first_rows_of_a_series_or_of_a_frame_with_nested_column_names`.
