# Points and compact dates in partition names

**Problem.** [Comparing by value](1661-partition-bounds-by-value.md) read `2030.10` as 2030.1, `T00.25` as later than `T00.5`, and the bound `203002` as smaller
than every `YYYYMMDD`. Byte order had been right on all three.

| Option | Verdict |
|---|---|
| Refuse whenever fractions and separate integers select other partitions | Refuses ordinary floats, such as 0.25 and 0.5 |
| Infer the reading from all names | One further name would change what a bound selects |
| Split every compact date into fields | Integers near 200,000 would lose their order |
| The form of the name and the bound decides; the other names can only refuse the job | Chosen |

Compact dates compare from the left only against a bound, since that is not transitive with integers. Fractional years such as `2030.25` and `2030.5`, and versions such as
`1.9` and `1.11` without a `1.10`, look like the other reading; the manual defines it.
