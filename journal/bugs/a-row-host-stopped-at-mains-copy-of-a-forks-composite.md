# A row host stopped at main's copy of a fork's composite

**Showed.** A fork on main's server made an enum, and a composite of that and one of main's enums. Main dropped its enum. The row host then followed main no further, and its new forks waited without end. Release 0.6.1 does the same.

**Found by.** An independent test (a model's), while it prepared forks for an upgrade.

**Cause.** Main keeps a copy of each type that holds what it drops, a fork's too. A host had to make every such copy, and lacked the fork's own enum.

**Fix.** A host goes on without a copy whose parts it lacks, and tries again at main's next change of schema.

**Test.** `test/bugs/scale/C-a-row-host-stops-following-once-main-drops-a-type-inside-a-forks-composite`.

**Left.** A child of that fork cannot be connected to on such a host: `test/bugs/scale/D-a-composite-whose-part-main-has-dropped-cannot-go-to-a-row-host`.
