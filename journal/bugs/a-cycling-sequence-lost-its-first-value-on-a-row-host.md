# A cycling sequence lost its first value on a row host

**Found by** an independent test (a model's). `MAXVALUE 3 CYCLE` gave 2, 3, 2, 3.

**Cause.** Main lends a host a block of keys by drawing until one is out of step, and throws that one away. At the sequence's end it is always the first value.

**Fix.** A block ends at the sequence's bound, before that draw.

**Test.** `operating/B-on-a-row-host-a-cycling-sequence-never-gives-its-first-value-again`.
