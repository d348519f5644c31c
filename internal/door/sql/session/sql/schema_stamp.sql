-- Changes with each commit that changes a description of main's, or a policy, which has none. See tine.note_description.
SELECT pg_catalog.concat_ws(' ', 'turns', (SELECT pg_catalog.sum(taker::pg_catalog.text::pg_catalog.int8) FROM tine.turns),
    (SELECT pg_catalog.sum(xmin::pg_catalog.text::pg_catalog.int8) FROM pg_catalog.pg_policy))
