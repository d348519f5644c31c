# Renaming the collation of a type's field stalled row hosts

**How it showed.** A fork on a host made a type with a collated field, and landed. Once main renamed the collation, the host stopped following: `type "person" already exists`.

**Found by.** Whoever tried to break the fix of composite types' collations.

**Cause.** The fork's own type was on both servers, so both set it aside. The host had no record of it among the objects that it takes from main, and so tried to make main's copy under the same name.

**Fix.** The host records such a type as it moves it, and takes its checks from main's copy.

**Test.** `test/bugs/operating/C-renaming-the-collation-of-a-types-field-stalls-row-hosts`

**Cost.** None.
