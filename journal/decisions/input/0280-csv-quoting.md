# A strict CSV tokenizer

## Problem

Spark escapes a quote with a backslash. Arrow's parser read `u0,"27\"",0.5`, `u1,x,0.5`, `u2,"32\"",100.5` as one row with
three fields, so `u0` got `u2`'s value without an error. Arrow accepts any text after a closing quote, and its streaming
reader does not say whether a field was quoted, so `"u "` was trimmed to `u`. It also reported ragged rows from another
thread, which left the row indexes after a skipped row unknown.

## Options

| Option | Result |
|---|---|
| Turn on Arrow's backslash escapes | Moves the defect to `"C:\dir\"` in RFC 4180 files |
| Check the quotes in a pass before Arrow | The check is already a tokenizer, and the other two defects remain |
| Tokenize here | Chosen. About 250 lines, which replace the end-of-file marker, the mutex and the matching of Arrow's error texts |

The first record that is well-formed in only one style decides for the file. Well-formed quoting is not enough: a writer
that never quotes can emit `"big` and, lines later, `32"`. So a record that spans lines is refused if two of its lines
are complete rows by themselves.

## Files as users save them

Of 102 variants of two small files, 59 gave the same rows, and 39 a refusal. Two of those refusals named the wrong cause:
a title padded with commas, and a second header row, were reported as a missing ID column. Both now name the title. The
other four were right: reordered columns, whose names the dataset checks; an ID with a curly apostrophe; a file of only
a header; and a headerless file whose last column is empty, which cannot be told from a trailing delimiter.
