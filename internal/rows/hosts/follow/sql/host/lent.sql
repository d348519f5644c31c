-- The furthest key that a branch here can have drawn from each of main's sequences.
SELECT sequence, pg_sequence_last_value(last) FROM tine.blocks, to_regclass(tine.block('last', sequence, increment)) last
WHERE sequence <> 0 AND pg_sequence_last_value(last) IS NOT NULL
