# Sibling local mounts that scan at once never finish

**Showed.** Eight new local mounts each ran `git status` at once. The mount process used 115 s of CPU, against 5.5 s if they waited three seconds first. With sixteen it grew by gigabytes and stopped answering.

**Cause.** All mounts share the scouts. A mount whose errand was refused armed a timer to try again, and so did each lookup during that pause. Every timer that was refused armed another, so none ended while the scouts were busy, and the timers kept them busy.

**Fix.** A mount that is paused arms no second timer.

**Test.** `TestRefusedErrandsShareOneRetry` counts the offers after 100 refusals and 20 pauses: 120, where there were 2,100.

That timer and its test went when local mounts [stopped working ahead](../fresh-forks.md).
