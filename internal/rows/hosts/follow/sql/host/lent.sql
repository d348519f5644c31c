-- The furthest key that a branch here can have drawn from each of main's sequences. Sequence 0 stands for OIDs.
SELECT sequence, pg_sequence_last_value(last) FROM tine.blocks, to_regclass(tine.block('last', sequence, increment)) last
WHERE pg_sequence_last_value(last) IS NOT NULL
