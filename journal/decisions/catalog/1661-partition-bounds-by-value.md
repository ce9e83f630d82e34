# Partition bounds compare by value

## Problem

Spark and PyArrow write an integer partition column without padding. Bounds were compared as bytes, so weeks 1 to 12 selected
`1`, `10`, `11` and `12`: 4,000 of 12,000 rows, without a message. A bound with a colon missed the escaped name, and the null
partition followed every date, so each job with only a lower bound read it.

## Options

| Option | Verdict |
|---|---|
| Pad or unescape names at ingest | Changes digests, the order of rows and every stored name |
| Infer a type per dataset | One further name could change what earlier bounds select |
| Compare as numbers if both names are numbers, otherwise as bytes | Not transitive: `9` < `10` < `1a` < `9`. It also misses `week-9` and `2030-1-4` |
| Compare tokens: numbers by value, other characters by their unescaped bytes | Chosen. It is a total order, and equals byte order on padded dates and numbers |

Null is outside every bound, as in SQL, and no site is late for lacking it.

Names in which digits are no number now have another order than before: hexadecimal strings, and fractions of different
lengths inside a longer name. A job's summary shows the first and last partition that it read, which makes a surprising range visible.
