# A fork flattened an array of `regclass`

**Showed.** A fork read `{{a,b},{c,d}}` as `{a,b,c,d}`, and lost a lower bound. The export had it right.

**Found by.** Whoever tried to break the export's spelling of such values.

**Cause.** Each element is spelled, or looked up, by the branch's catalogs, and the results were gathered into a plain list. The cast from text did the same.

**Fix.** The list is given the array's dimensions and bounds, both ways.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** One more call for each such array.

**Tried afterwards.** On row hosts, arrays of `regclass`, `regproc` and `regtype` with two dimensions, other bounds and nulls kept their shape in the fork and after its merge.
