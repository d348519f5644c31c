# A dumped real database fired its foreign keys in another order

**Showed.** A deletion that cascaded in the parent was refused in a fork on another host. An invalid index also vanished.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** A constraint's triggers are named for their OIDs, and the script makes constraints in the order of their names.

**Fix.** After the load each table's such triggers swap names, and their order is then compared with the source's. An invalid index refuses the dump.

**Test.** `test/bugs/*/B-a-shipped-real-database-fires-its-foreign-keys-in-another-order`, and the two tests of [the operators](a-dump-compared-citext-as-text.md).

**Cost.** One more connection for each dump.
