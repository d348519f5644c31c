# A fork that gave an enum's name to a new one could not write

**Showed.** A fork renamed one of main's enums and made a new one of the old name. Every write to a table that still had the old one failed: "cannot cast type mood to mood".

**Found by.** Whoever fixed [the landing of a renamed enum](fork-that-renames-an-enum-and-adds-a-column-of-it-cannot-land.md), while trying to break that. It is older.

**Cause.** The column's type and its stored type were the same name, quoted differently. So it was taken for a domain and checked by a cast, in which the real name was read as the fork's new type.

**Fix.** `DomainRules` compares the names without their quotes.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Still open.** Until the column is converted, a merge into that fork fails if it must check a constraint of the table: `D-fork-that-gives-an-enums-name-to-a-new-one-cannot-take-main`.
`checkConstraints` respells its whole query, in which the user's names and the real ones look alike. Respelling only the user's expressions, before the query is made, was not tried.
