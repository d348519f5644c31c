-- Each set of side tables that holds anything.
SELECT tine.outline(t) FROM tine.occupied() t
