# Completing an upload again failed after a tag

**How it showed.** It gave `NoSuchUpload`, though its object was current.

**Found by.** An independent test of the manual (a model's).

**Cause.** Tagging described the object afresh, as a copy does, which drops the id of its upload.

**Fix.** It changes only the tags.

**Test.** `test/bugs/assorted/D-completing-an-upload-again-fails-once-its-object-is-tagged`.

**Cost.** None.
