# A refused migration did not list a renewed row

**Showed.** A merge into main with `--combine` had a conflict in the schema. Its refusal left out a row that the fork had deleted and inserted again, and that main had edited.

**Found by.** An independent test of the day's fixes (a model's). No release has it.

**Cause.** The preview of a migration did not look for marks. So it took the shortcut that reads no births, and births had come to overrule marks.

**Fix.** With `--combine` the preview looks for marks, as the landing does.

**Test.** `merges/D-a-schema-conflict-hides-the-conflict-of-a-renewed-row-under-combine`.

**Cost.** One round trip in such a preview.
