# Remainders of the rules on bounds, unfinished days and compactions

**Found by** an independent test of the fixes. All are fixed: [bounds on dates without a leading year](2730-bounds-on-dates-without-a-leading-year.md),
[an empty day beside a staged one](../input/2735-empty-day-blocked-its-table.md), and [compacted appends](2739-append-repeated-stored-rows.md).
