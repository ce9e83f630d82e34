# `init` from a frame with `bytes` column names was refused

**Found by** an independent comparison with 6a70870, which accepted it.

**Cause.** The check of the initial centers' columns compared `b'a'` with the name `a` that Arrow gives the rows' column.

**Fix.** It decodes such names, and leaves a missing level of a nested name unquoted, as Arrow does.

**Test.** `test_init_can_be_the_first_rows_of_a_frame_with_bytes_column_names` and
`test_init_can_be_the_first_rows_of_a_frame_whose_column_name_lacks_a_level`.
