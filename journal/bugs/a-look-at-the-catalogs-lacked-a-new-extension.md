# A look at the catalogs lacked a new extension

**How it showed.** Less than two seconds after main had made `citext`, a query of a fork's catalogs was refused: "this part of the schema cannot be changed".

**Found by.** The script `extension_operators`, once.

**Cause.** A node reuses its list of main's extensions for three seconds, since a schema change that fails by it is tried again. Describing a part of a schema reused the list too, and nobody tries that again.

**Fix.** A part reads the list afresh.

**Test.** `TestAPartHasAnExtensionThatMainHasJustMade`

**Cost.** Two queries for each part that is described after a schema change. They were not timed.
