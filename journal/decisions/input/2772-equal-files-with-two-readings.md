# Equal files that need different readings

Each file below comes byte for byte from two writers, with the same name and options. No reader can be right for both, and refusing it would refuse the ordinary one,
so it gets the first reading. `/` stands for a line break.

| Bytes | Ordinary source | Mistaken source | What structure does decide |
|---|---|---|---|
| `a,b/12.500,1/6.031,2` | `float_format="%.3f"` | A German sheet with 12,500 and 6,031 | Semicolons, an integer below 1,000 in the column, or two points |
| `700.5,400/1.5,2` | `numpy.savetxt` of two rows | Two wavelengths above one row | Quoted names, and the forms in [1610](1610-input-rules-on-structure-and-names.md) |
| `a,b/1,0/0,1/1,1` | Three rows of flags | Two rows and their sums | A label, or its absence in the first column |
| `store,spend/1,5.5/2,7.5` | Visits to a store | A store's number | Names of keys, and generated names |
| `a,note/1,"sizes/42,large"` | One row with a note of two lines | Two rows from a writer that never quotes | A second feature or a third line |
| `3,4/5,6`, for a model of the columns `a,b` | An export in the model's order | An export of `b,a` | A header, or the order of an earlier ingest |

Longer files differ only in how likely their values are, and 1610 records what judging that cost.
