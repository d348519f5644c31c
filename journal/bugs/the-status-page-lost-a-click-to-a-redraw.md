# The status page lost a click to a redraw

**How it showed.** A button did nothing if its table was redrawn between the pointer's press and its release. The page's test had been changed to use the keyboard.

**Found by.** That test, and a reader of the tests that gave way before 0.6.0 (a model).

**Cause.** A redraw replaces the button, and a click needs both events on one element.

**Fix.** A table is not redrawn while one of its buttons is pressed.

**Test.** `TestStatusPageInABrowser` clicks again, and once holds the button through two polls.

**Cost.** That table is one poll behind.

The test then lost its slow click once more, probably because a table above had grown and moved the button. A pressed button now captures the pointer, and the test moves it on purpose.
